// Closures, events and confirmed levels: their list, and the form that declares one.

import { createBadge, createElement, getElement, setText, updateChildren } from "./dom.js";
import { formatIsoTime, parseTime } from "./format.js";
import { createActionButton, describeDetectors } from "./problems.js";
import { requestJson } from "./session.js";
import { ANNOTATION_KINDS } from "./terms.js";

const PATH = "v1/annotations";
const DEFAULT_DURATION_S = 4 * 3600;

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

const postAnnotation = ({ kind, detectors, start, end, note }) =>
  requestJson(PATH, "POST", {
    kind,
    detectors,
    start: start && formatIsoTime(start),
    end: end && formatIsoTime(end),
    note,
  });

const deleteAnnotation = ({ id }) => requestJson(`${PATH}?id=${encodeURIComponent(id)}`, "DELETE");

export class AnnotationEditor {
  #dialog = getElement("declaration");
  #form = this.#dialog.querySelector("form");
  #cancelled = null; // the annotation that Undo declares again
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
    this.#runChange("Cancelled", annotation, () => deleteAnnotation(annotation), annotation);
  }

  // Unlike cancelling, this keeps the readings so far out of the typical values.
  endAnnotation(id) {
    const annotation = this.#view.annotations.find((item) => item.id === id);
    const ended = { ...annotation, end: this.#view.origin };
    this.#runChange("Ended", ended, async () => {
      await postAnnotation(ended);
      await deleteAnnotation(annotation);
    });
  }

  undoCancellation() {
    const annotation = this.#cancelled;
    this.#runChange("Restored", annotation, () => postAnnotation(annotation));
  }

  render() {
    const { annotations, origin, formatter } = this.#view;
    const getRank = ({ start, end }) => (end === null ? 2 : end <= origin ? 3 : +(start > origin));
    const items = annotations
      .toSorted((first, second) => getRank(first) - getRank(second))
      .map((annotation) => {
        const { id, start } = annotation;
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
          ...(rank === 0 && start < origin ? [createActionButton("end", "End now", { id })] : []),
          createActionButton("cancel", "Cancel", { id }),
        );
      });
    updateChildren(getElement("annotations"), ...items);
    getElement("no-annotations").hidden = items.length > 0;
  }

  #showKind() {
    const { kind, start, end } = this.#form.elements;
    const { origin, formatter } = this.#view;
    const isLevel = kind.value === "confirmed_level";
    setText("declaration-effect", ANNOTATION_KINDS[kind.value].effect);
    setText("declaration-error", "");
    if (isLevel) start.value = "";
    else if (origin > 0) {
      start.value ||= formatter.formatLocalTime(origin);
      end.value ||= formatter.formatLocalTime(origin + DEFAULT_DURATION_S);
    }
    end.closest("label").hidden = isLevel;
    start.required = end.required = !isLevel;
  }

  #filterChoices() {
    const search = this.#form.elements.search.value.trim().toLowerCase();
    for (const label of getElement("choices").children)
      label.hidden = !label.textContent.toLowerCase().includes(search);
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
    throw new Error(`${input.value.replace("T", " ")} does not exist: the clocks skip that hour.`);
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
      if (!annotation.detectors.length) throw new Error("Select at least one detector.");
      if (annotation.end && annotation.end <= annotation.start)
        throw new Error("The end must be after the start.");
      const saved = await postAnnotation(annotation);
      this.#dialog.close();
      this.#showResult("Saved", { ...annotation, start: parseTime(saved.start) }, null);
    } catch (error) {
      setText("declaration-error", error.message);
    }
    save.disabled = false;
    this.#refresh();
  }

  async #runChange(verb, annotation, sendChange, cancelled = null) {
    try {
      await sendChange();
      this.#showResult(verb, annotation, cancelled);
    } catch (error) {
      setText("annotation-result", `The change was not confirmed. ${error.message}`);
    }
    this.#refresh();
  }

  #showResult(verb, annotation, cancelled) {
    this.#cancelled = cancelled;
    updateChildren(
      getElement("annotation-result"),
      `${verb}: ${describeAnnotation(annotation, this.#view.formatter)} `,
      ...(cancelled ? [createActionButton("undo", "Undo")] : []),
    );
  }
}
