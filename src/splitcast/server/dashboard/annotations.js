// Closures, events and confirmed levels: their list, and the form that declares one.

import { createBadge, createElement, getElement, setText, updateChildren } from "./dom.js";
import { formatIsoTime, parseTime } from "./format.js";
import { createActionButton, describeDetectors } from "./problems.js";
import { getSiteTime, RefusalError, requestJson } from "./session.js";
import { ANNOTATION_KINDS } from "./terms.js";

const PATH = "v1/annotations";
const DEFAULT_DURATION_S = 4 * 3600;
const LOCK_DURATION_MS = 1000; // after the rows have moved, a click may be meant for another one

// Returns them with their times in Unix seconds. A confirmed level has no end.
export async function fetchAnnotations() {
  const { annotations } = await requestJson(PATH);
  return annotations.map((item) => ({
    ...item,
    start: parseTime(item.start),
    end: item.end ? parseTime(item.end) : null,
  }));
}

export function describeAnnotation({ kind, start, end, note }, formatter) {
  const period = end
    ? formatter.formatPeriod(start, end)
    : `from ${formatter.formatDayAndClock(start)}`;
  return `${ANNOTATION_KINDS[kind].label} ${period}${note ? `: ${note}` : ""}`;
}

const postAnnotation = ({ kind, detectors, start, end, note }, replaces = undefined) =>
  requestJson(PATH, "POST", {
    kind,
    detectors,
    start: start && formatIsoTime(start),
    end: end && formatIsoTime(end),
    note,
    replaces,
  });

const deleteAnnotation = ({ id }) => requestJson(`${PATH}?id=${encodeURIComponent(id)}`, "DELETE");

const describeFailure = (error) =>
  error instanceof RefusalError
    ? `Nothing was changed. ${error.message}`
    : `${error.message} The change may still take effect: check the list when the site answers.`;

export class AnnotationEditor {
  #dialog = getElement("declaration");
  #form = this.#dialog.querySelector("form");
  #undo = null; // [the annotation that Undo declares again, the id that it replaces]
  #lockCount = 0;
  #listedIds = "";
  #view;
  #refresh;

  // `refresh` fetches the annotations and renders the page.
  constructor(view, refresh) {
    [this.#view, this.#refresh] = [view, refresh];
    const { kind, start, search } = this.#form.elements;
    kind.addEventListener("change", () => this.#showKind());
    start.addEventListener("input", () => setText("declaration-error", ""));
    search.addEventListener("input", () => this.#filterChoices());
    search.addEventListener("keydown", (event) => event.key === "Enter" && event.preventDefault());
    getElement("choices").addEventListener("change", () => this.#countChoices());
    getElement("select-shown").addEventListener("click", () => {
      const inputs = [...this.#form.querySelectorAll("#choices label:not([hidden]) input")];
      const isChecked = !inputs.every((input) => input.checked);
      for (const input of inputs) input.checked = isChecked;
      this.#countChoices();
    });
    getElement("close-declaration").addEventListener("click", () => this.#dialog.close());
    this.#form.addEventListener("submit", (event) => {
      event.preventDefault();
      this.#submitForm();
    });
  }

  openForm(kind, selectedIds) {
    const { detectors, site } = this.#view;
    const selected = new Set(selectedIds);
    const ids = [...selected, ...[...detectors.keys()].filter((id) => !selected.has(id))];
    const labels = ids.map((id) => {
      const name = detectors.get(id)?.name;
      const input = createElement("input", { type: "checkbox", value: id });
      input.toggleAttribute("checked", selected.has(id));
      return createElement("label", {}, input, name ? `${name} (${id})` : id);
    });
    getElement("choices").replaceChildren(...labels);
    this.#form.reset();
    this.#form.elements.kind.value = kind;
    setText("declaration-zone", `Times are in ${site.time_zone}.`);
    this.#showKind();
    this.#countChoices();
    this.#dialog.showModal();
  }

  cancelAnnotation(id) {
    const annotation = this.#view.annotations.find((item) => item.id === id);
    this.#runChange("Cancelled", annotation, async () => {
      await deleteAnnotation(annotation);
      return [annotation];
    });
  }

  // Unlike cancelling, this keeps the readings so far out of the typical values.
  endAnnotation(id) {
    const annotation = this.#view.annotations.find((item) => item.id === id);
    const ended = { ...annotation, end: this.#getPresentTime() };
    this.#runChange("Ended", ended, async () => {
      const saved = await this.#repostAnnotation(ended, id);
      return [annotation, saved.id];
    });
  }

  undoCancellation() {
    const [annotation, replacedId] = this.#undo;
    this.#runChange("Restored", annotation, async () => {
      await this.#repostAnnotation(annotation, replacedId);
    });
  }

  render() {
    const { annotations, formatter } = this.#view;
    const now = this.#getPresentTime();
    const getRank = ({ kind, start, end }) =>
      kind === "confirmed_level" ? 2 : end !== null && end <= now ? 3 : +(start > now);
    const items = annotations
      .toSorted((first, second) => getRank(first) - getRank(second))
      .map((annotation) => {
        const { id, start } = annotation;
        // Only a post that states its period may end such a span, and removing it trusts its readings.
        const isPeriodUnknown = annotation.kind === "unknown_period";
        const canEnd = !isPeriodUnknown && start < now;
        const rank = getRank(annotation);
        const state = [
          ["In force", "bad"],
          ["Planned", "warning"],
          ["Confirmed", "good"],
          ["Ended", "neutral"],
        ][rank];
        return createElement(
          "li",
          {},
          createElement(
            "div",
            {},
            createBadge(state),
            " ",
            createElement("strong", {}, describeAnnotation(annotation, formatter)),
            createElement("p", {}, describeDetectors(annotation.detectors, this.#view)),
          ),
          ...(rank === 0 && canEnd ? [createActionButton("end", "End now", { id })] : []),
          createActionButton("cancel", isPeriodUnknown ? "Use these readings" : "Cancel", { id }),
        );
      });
    updateChildren(getElement("annotations"), ...items);
    getElement("no-annotations").hidden = items.length > 0;
    const listedIds = items.map((item) => item.lastChild.dataset.id).join();
    if (listedIds !== this.#listedIds) this.#lockControls();
    this.#listedIds = listedIds;
  }

  // A live region's origin is up to one interval old.
  #getPresentTime() {
    return this.#view.site.replay === false ? getSiteTime() : this.#view.origin;
  }

  // Disables the list's buttons until shortly after `pendingChange` has settled.
  async #lockControls(pendingChange) {
    const controls = getElement("annotation-controls");
    controls.disabled = ++this.#lockCount > 0;
    await Promise.allSettled([pendingChange]);
    setTimeout(() => (controls.disabled = --this.#lockCount > 0), LOCK_DURATION_MS);
  }

  // The site would refuse a detector that has been retired since the declaration.
  #repostAnnotation(annotation, replacedId) {
    const detectors = annotation.detectors.filter((id) => this.#view.detectors.has(id));
    return postAnnotation({ ...annotation, detectors }, replacedId);
  }

  #showKind() {
    const { kind, start, end } = this.#form.elements;
    const [now, { formatter }] = [this.#getPresentTime(), this.#view];
    const isLevel = kind.value === "confirmed_level";
    setText("declaration-effect", ANNOTATION_KINDS[kind.value].effect);
    setText("declaration-error", "");
    if (isLevel) start.value = "";
    else if (now > 0) {
      start.value ||= formatter.formatLocalTime(now);
      end.value ||= formatter.formatLocalTime(now + DEFAULT_DURATION_S);
    }
    end.closest("label").hidden = isLevel;
    start.required = end.required = !isLevel;
  }

  #filterChoices() {
    const search = this.#form.elements.search.value.trim().toLowerCase();
    for (const label of getElement("choices").children)
      label.hidden = !label.control.checked && !label.textContent.toLowerCase().includes(search);
  }

  #listChoices() {
    return [...this.#form.querySelectorAll("#choices :checked")].map((input) => input.value);
  }

  #countChoices() {
    setText("choice-count", `${this.#listChoices().length} selected`);
  }

  // A local time that occurs twice is read so that the period includes both passes.
  #readTime(input, index) {
    if (!input.value) return null;
    const times = this.#view.formatter.parseLocalTime(input.value);
    if (times.length) return times.at(index);
    throw new RefusalError(`${input.value.replace("T", " ")} does not exist: the clocks skip that hour.`);
  }

  async #submitForm() {
    const { kind, start, end, note, save } = this.#form.elements;
    save.disabled = true;
    try {
      const annotation = {
        kind: kind.value,
        detectors: this.#listChoices(),
        start: this.#readTime(start, 0),
        end: end.required ? this.#readTime(end, -1) : null,
        note: note.value.trim(),
      };
      if (!annotation.detectors.length) throw new RefusalError("Select at least one detector.");
      if (annotation.end && annotation.end <= annotation.start)
        throw new RefusalError("The end must be after the start.");
      const saved = await postAnnotation(annotation);
      this.#dialog.close();
      this.#showResult("Saved", { ...annotation, start: parseTime(saved.start) });
    } catch (error) {
      setText("declaration-error", describeFailure(error));
      // The operator may close the form, also before this reply.
      if (!(error instanceof RefusalError && this.#dialog.open))
        setText("annotation-result", describeFailure(error));
    }
    save.disabled = false;
    this.#lockControls(this.#refresh());
  }

  // `sendChange` resolves to the new value of #undo.
  #runChange(verb, annotation, sendChange) {
    const change = sendChange().then(
      (undo) => this.#showResult(verb, annotation, undo),
      (error) => setText("annotation-result", describeFailure(error)),
    );
    this.#lockControls(change.then(this.#refresh));
  }

  #showResult(verb, annotation, undo) {
    this.#undo = undo;
    const detectors = describeDetectors(annotation.detectors, this.#view);
    updateChildren(
      getElement("annotation-result"),
      `${verb} for ${detectors}: ${describeAnnotation(annotation, this.#view.formatter)} `,
      ...(undo ? [createActionButton("undo", "Undo")] : []),
    );
  }
}
