// The table of all detectors, ranked by their forecast's deviation from the typical value.

import { compareDeviations, isUnusual } from "./deviation.js";
import { createBadge, createElement, getElement, setText, updateChildren } from "./dom.js";
import { formatNumber, formatPercent } from "./format.js";
import { describeFlag } from "./terms.js";

const PAGE_SIZE = 100;

export function formatDeviation({ ratio, isRelative, value, typical }, formatter) {
  if (ratio === null || isRelative) return formatPercent(ratio === null ? null : 100 * ratio);
  return `${value > typical ? "+" : ""}${formatter.formatValue(value - typical)} ${formatter.unit}`;
}

function describeCounts(deviations, clockText) {
  if (!clockText) return "Waiting for the first readings";
  const all = [...deviations.values()];
  const [belowCount, aboveCount, unknownCount] = ["below", "above", "unknown"].map(
    (level) => all.filter((deviation) => deviation.level === level).length,
  );
  const parts = [
    belowCount && `${belowCount} well below typical`,
    aboveCount && `${aboveCount} well above typical`,
  ];
  if (unknownCount === all.length) return `No typical values for ${clockText} yet`;
  const finding = parts.filter(Boolean).join(", ") || "nothing unusual";
  return `At ${clockText}: ${finding}`;
}

export class Overview {
  #body = getElement("detectors");
  #filter = getElement("filter");
  #rows = new Map(); // the rows on the page, by detector id
  #rowLimit = PAGE_SIZE;
  #sharedFlags = [];
  #view = null;
  rankedIds = [];

  constructor(selectDetector) {
    this.#body.addEventListener("click", ({ target }) => {
      if (target.closest("tr")) selectDetector(target.closest("tr").dataset.id);
    });
    this.#body.addEventListener("keydown", (event) => {
      const row = event.target.closest("tr");
      const nextRow = { ArrowDown: row.nextElementSibling, ArrowUp: row.previousElementSibling }[
        event.key
      ];
      if (!nextRow) return;
      event.preventDefault();
      nextRow.querySelector("button").focus();
    });
    this.#filter.addEventListener("input", () => this.render(this.#view));
    getElement("show-more").addEventListener("click", () => {
      this.#rowLimit += PAGE_SIZE;
      this.render(this.#view);
    });
  }

  // Separate from `render`, so that rows do not move under the pointer on every training step.
  rankDetectors(deviations) {
    const entries = [...deviations].sort((first, second) => compareDeviations(first[1], second[1]));
    this.rankedIds = entries.map(([id]) => id);
  }

  render(view) {
    this.#view = view;
    const { deviations, detectors, actuals, formatter, targetTime, selectedId } = view;
    const all = [...deviations.values()];
    const flaggedCount = all.filter(({ flags }) => flags.length).length;
    setText(
      "headline",
      describeCounts(deviations, view.origin > 0 && formatter.formatClock(targetTime)),
    );
    // A flag that every detector has is stated once.
    this.#sharedFlags =
      all.length > 1
        ? all[0].flags.filter((flag) => all.every(({ flags }) => flags.includes(flag)))
        : [];
    const sharedTexts = this.#sharedFlags.map((flag) => describeFlag(flag)[0].toLowerCase());
    const flagText = sharedTexts.length
      ? `all flagged: ${sharedTexts.join(", ")}`
      : `${formatNumber(flaggedCount)} flagged`;
    setText(
      "counts",
      `${formatNumber(all.length)} detectors, ${flagText}. Values in ${formatter.unit}.`,
    );
    const table = this.#body.parentElement;
    table.classList.toggle("without-now", !actuals);
    table.classList.toggle(
      "without-speed",
      view.site.target === "speed" || all.every(({ speed }) => speed === null),
    );
    table.classList.toggle("without-load", !this.rankedIds.some((id) => this.#getLoad(id)));

    const search = this.#filter.value.trim().toLowerCase();
    const matches = this.rankedIds.filter((id) => {
      const flagTexts = deviations.get(id).flags.map((flag) => describeFlag(flag)[0]);
      return [id, detectors.get(id)?.name, ...flagTexts].join("\n").toLowerCase().includes(search);
    });
    const ids = matches.slice(0, this.#rowLimit);
    getElement("show-more").hidden = ids.length === matches.length;
    getElement("no-match").hidden = ids.length > 0;

    const focusedElement = document.activeElement;
    const tabStopId = ids.includes(selectedId) ? selectedId : ids[0]; // arrow keys reach the others
    this.#rows = new Map(ids.map((id) => [id, this.#rows.get(id) ?? this.#createRow(id)]));
    for (const [id, row] of this.#rows) {
      this.#updateRow(row, id);
      row.querySelector("button").tabIndex = id === tabStopId ? 0 : -1;
    }
    const rows = [...this.#rows.values()];
    if (
      rows.length !== this.#body.rows.length ||
      rows.some((row, index) => row !== this.#body.rows[index])
    ) {
      const { scrollTop } = table.parentElement;
      this.#body.replaceChildren(...rows);
      table.parentElement.scrollTop = scrollTop;
      if (this.#body.contains(focusedElement)) focusedElement.focus({ preventScroll: true });
    }
  }

  // Returns the forecast flow as a percentage of the detector's capacity, as text.
  #getLoad(id) {
    const { deviations, detectors, formatter } = this.#view;
    const [capacity, value] = [detectors.get(id)?.capacity, deviations.get(id).value];
    if (!capacity || value === null || formatter.unit !== "veh/h") return null;
    return `${formatNumber((100 * formatter.convertValue(value)) / capacity)}%`;
  }

  #createRow(id) {
    const header = createElement(
      "th",
      { scope: "row" },
      createElement("button", {}),
      createElement("div", {}),
    );
    const classes = ["now", "value", "typical", "deviation", "speed", "load"];
    return createElement(
      "tr",
      { "data-id": id },
      header,
      ...classes.map((name) => createElement("td", { class: name })),
    );
  }

  #updateRow(row, id) {
    const { deviations, detectors, actuals, formatter, selectedId } = this.#view;
    const deviation = deviations.get(id);
    const name = detectors.get(id)?.name;
    const [header, ...cells] = row.cells;
    const [button, notes] = header.children;
    row.dataset.level = deviation.level;
    button.setAttribute("aria-pressed", id === selectedId);
    updateChildren(button, name || id);
    const badges = deviation.flags
      .filter((flag) => !this.#sharedFlags.includes(flag))
      .map((flag) => createBadge(describeFlag(flag)));
    updateChildren(notes, ...(name ? [createElement("small", {}, id)] : []), ...badges);
    const arrow = isUnusual(deviation) ? { below: "▼ ", above: "▲ " }[deviation.level] : "";
    const texts = [
      ...[actuals?.[id], deviation.value, deviation.typical].map((value) =>
        formatter.formatValue(value),
      ),
      arrow + formatDeviation(deviation, formatter),
      formatNumber(deviation.speed),
      this.#getLoad(id) ?? "–",
    ];
    cells.forEach((cell, index) => updateChildren(cell, texts[index]));
  }
}
