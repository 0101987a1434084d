// The table of all detectors, ranked by their risk of congestion and their deviation from typical.

import { describeAnnotation } from "./annotations.js";
import { compareDeviations } from "./deviation.js";
import { createBadge, createElement, getElement, setText, updateChildren } from "./dom.js";
import { formatNumber, formatPercent, formatProbability } from "./format.js";
import { createActionButton } from "./problems.js";
import { describeFlag, hasUnusualReadings, isWithoutReadings } from "./terms.js";

const PAGE_SIZE = 100;
const FLAGGED = "flagged"; // the filter text that matches every detector with a flag
const LEVEL_TEXTS = {
  congested: "likely congested",
  at_risk: "at risk of a jam",
  closed: "closed",
  below: "well below typical",
  above: "well above typical",
};

export function formatDeviation({ ratio, isRelative, value, typical }, formatter) {
  if (ratio === null || isRelative) return formatPercent(ratio === null ? null : 100 * ratio);
  return `${value > typical ? "+" : ""}${formatter.formatValue(value - typical)} ${formatter.unit}`;
}

// Returns the [label, text] of the jam risk and the speed that a tooltip shows, where they are known.
export function describeCongestion({ forecast, site }, id, horizonIndex) {
  const [risk, speed] = ["congestion", "speed"].map((name) => forecast[name]?.[id]?.[horizonIndex]);
  const unit = forecast.speed_unit === "unspecified" ? "" : ` ${forecast.speed_unit}`;
  return [
    Number.isFinite(risk) && ["Jam risk", formatProbability(risk)],
    Number.isFinite(speed) && site.target !== "speed" && ["Speed", formatNumber(speed) + unit],
  ].filter(Boolean);
}

function describeCounts({ deviations, origin, targetTime, feedStop, formatter }) {
  if (origin <= 0 || feedStop === 0) return "Waiting for the first readings";
  const all = [...deviations.values()];
  const countLevel = (level) => all.filter((deviation) => deviation.level === level).length;
  const findings = Object.entries(LEVEL_TEXTS)
    .filter(([level]) => countLevel(level))
    .map(([level, text]) => `${countLevel(level)} ${text}`)
    .join(", ");
  const clockText = formatter.formatClock(targetTime);
  const estimate = findings ? `Estimate for ${clockText}: ${findings}` : "Traffic is unknown";
  if (feedStop)
    return `No readings since ${formatter.formatRecentTime(feedStop, origin)}. ${estimate}`;
  const blindCount = all.filter(({ flags }) => flags.some(isWithoutReadings)).length;
  if (2 * blindCount > all.length) return `Most readings are unusable. ${estimate}`;
  if (countLevel("unknown") === all.length) return `No typical values for ${clockText} yet`;
  // On a quiet road even a standstill is too small a deviation to count among the findings.
  const changedCount = all.filter(({ flags }) => flags.some(hasUnusualReadings)).length;
  const remainder = changedCount ? `${changedCount} with unusual readings` : "nothing unusual";
  return `At ${clockText}: ${findings || remainder}`;
}

// Omits the flags that an annotation's own text or the flag no_readings implies.
export function listOtherFlags({ flags, annotations, isClosureDeclared }) {
  const isImplied = {
    planned: annotations.length > 0,
    closed: isClosureDeclared,
    stale: flags.includes("no_readings"),
    warming_up: flags.includes("no_readings"),
  };
  // A silent detector is undecided because of the neighbors, and not because of its own readings.
  const isSilent = flags.includes("stale");
  return flags
    .filter((flag) => !isImplied[flag])
    .map((flag) => (flag === "undecided" && isSilent ? "undecided_and_stale" : flag));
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

  setFilter(text) {
    this.#filter.value = text;
    this.render(this.#view);
  }

  toggleFilter(text) {
    this.setFilter(this.#filter.value === text ? "" : text);
  }

  // Separate from `render`, so that rows do not move under the pointer on every training step.
  rankDetectors(deviations) {
    const entries = [...deviations].sort((first, second) => compareDeviations(first[1], second[1]));
    this.rankedIds = entries.map(([id]) => id);
  }

  render(view) {
    if (!view) return; // the filter can be used before the first forecast
    this.#view = view;
    const { deviations, detectors, actuals, formatter, selectedId } = view;
    const all = [...deviations.values()];
    const flaggedCount = all.filter(({ flags }) => flags.length).length;
    setText("headline", describeCounts(view));
    // A flag that every detector has is stated once.
    const isShared = (flag) => all.every(({ flags }) => flags.includes(flag));
    this.#sharedFlags = all.length > 1 ? listOtherFlags(all[0]).filter(isShared) : [];
    const sharedTexts = this.#sharedFlags.map((flag) => describeFlag(flag)[0].toLowerCase());
    const flagText = sharedTexts.length
      ? `All flagged: ${sharedTexts.join(", ")}`
      : `${formatNumber(flaggedCount)} flagged`;
    const hasSpeeds = view.site.target !== "speed" && all.some(({ speed }) => speed !== null);
    const speedText = hasSpeeds && view.forecast.speed_unit !== "unspecified";
    updateChildren(
      getElement("counts"),
      `${formatNumber(all.length)} detectors. `,
      `Values in ${formatter.unit}${speedText ? `, speeds in ${view.forecast.speed_unit}` : ""}. `,
      flaggedCount ? createActionButton("filter", flagText, { text: FLAGGED }) : "None is flagged.",
    );
    const table = this.#body.parentElement;
    table.classList.toggle("without-now", !actuals);
    table.classList.toggle("without-speed", !hasSpeeds);
    table.classList.toggle(
      "without-risk",
      all.every(({ congestion }) => congestion === null),
    );
    table.classList.toggle("without-load", !this.rankedIds.some((id) => this.#getLoad(id)));

    const search = this.#filter.value.trim().toLowerCase();
    const matches = this.rankedIds.filter((id) => {
      const { flags, annotations, level, direction } = deviations.get(id);
      const texts = [
        ...[id, detectors.get(id)?.name, flags.length ? FLAGGED : ""],
        ...[LEVEL_TEXTS[level], LEVEL_TEXTS[direction]],
        ...flags.map((flag) => describeFlag(flag)[0]),
        ...annotations.map((annotation) => describeAnnotation(annotation, formatter)),
      ];
      return texts.join("\n").toLowerCase().includes(search);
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
    const classes = ["now", "value", "typical", "deviation", "risk", "speed", "load"];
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
    Object.assign(row.dataset, { level: deviation.level, direction: deviation.direction });
    button.setAttribute("aria-pressed", id === selectedId);
    updateChildren(button, name || id);
    const badges = listOtherFlags(deviation)
      .filter((flag) => !this.#sharedFlags.includes(flag))
      .map((flag) => createBadge(describeFlag(flag)));
    const periods = deviation.annotations.map((annotation) =>
      createElement("small", { class: "period" }, describeAnnotation(annotation, formatter)),
    );
    updateChildren(notes, ...(name ? [createElement("small", {}, id)] : []), ...badges, ...periods);
    const arrow = { below: "▼ ", above: "▲ " }[deviation.direction] ?? "";
    const texts = [
      ...[actuals?.[id], deviation.value, deviation.typical].map((value) =>
        formatter.formatValue(value),
      ),
      arrow + formatDeviation(deviation, formatter),
      formatProbability(deviation.congestion),
      formatNumber(deviation.speed),
      this.#getLoad(id) ?? "–",
    ];
    if (deviation.level === "closed") texts.splice(1, Infinity, "Closed", texts[2], ..."––––");
    const contents = texts.map((text) => [text]);
    const ageS = this.#view.actualAgesS?.[id];
    if (ageS >= 300)
      contents[0].push(" ", createElement("small", {}, `(${formatNumber(ageS / 60)} min ago)`));
    cells.forEach((cell, index) => updateChildren(cell, ...contents[index]));
  }
}
