// The selected detector: its chart from the archive, and its current forecast as a table.

import { DetectorChart } from "./chart.js";
import { createRow, getElement, setText, updateChildren } from "./dom.js";
import { formatNumber, parseTime } from "./format.js";
import { getPageState, requestJson, setPageState } from "./session.js";
import { describeFlag, describeSuspectCause } from "./terms.js";

const HOUR_S = 3600;
const MAX_AGE_MS = 30_000; // of the fetched range; late readings change it without a new origin
const SUSPECT_FLAGS = ["stale", "stuck", "implausible"];

const addDays = (isoDate, dayCount) =>
  new Date(Date.parse(isoDate) + dayCount * 24e3 * HOUR_S).toISOString().slice(0, 10);

// Adds a null value wherever consecutive points are more than maxStepS apart.
const markGaps = (points, maxStepS) =>
  points.flatMap((point, index) =>
    index && point[0] - points[index - 1][0] > maxStepS ? [[point[0] - 1, null], point] : [point],
  );

function listFlaggedSpans(entries, intervalS) {
  const spans = [];
  for (const flag of SUSPECT_FLAGS) {
    let span = null;
    for (const end of entries
      .filter((entry) => entry.detector_flags[flag])
      .map((entry) => parseTime(entry.origin))) {
      if (span?.[1] >= end - 2 * intervalS) span[1] = end;
      else spans.push((span = [end - intervalS, end, describeFlag(flag)[0]]));
    }
  }
  return spans;
}

export class DetectorPanel {
  #rangeSelect = getElement("range");
  #dayInput = getElement("day");
  #fetched = null; // { selection, key, timeMs, entries, series }
  #requestKey = null;
  #site = null;
  #view = null;

  constructor() {
    this.#rangeSelect.value = getPageState("range") ?? "3";
    this.#rangeSelect.value ||= "3";
    this.#dayInput.value = getPageState("day") ?? "";
    for (const [name, input] of Object.entries({ range: this.#rangeSelect, day: this.#dayInput })) {
      input.addEventListener("change", () => {
        setPageState(name, input.value);
        this.render(this.#view);
      });
    }
  }

  render(view) {
    this.#view = view;
    const { site, detectors, formatter, forecast, selectedId: id } = view;
    if (site !== this.#site) {
      this.#site = site;
      this.chart?.remove();
      this.chart = new DetectorChart(site, formatter);
    }
    const { name, lanes, capacity } = detectors.get(id) ?? {};
    const facts = [
      name && id,
      lanes && `${lanes} lane${lanes > 1 ? "s" : ""}`,
      capacity && `capacity ${formatNumber(capacity)} veh/h`,
    ];
    setText("detector-name", name || id);
    setText("detector-facts", [...facts.filter(Boolean), `in ${formatter.unit}`].join(" · "));
    setText("past-key", `forecast made ${forecast.horizons_min[view.horizonIndex]} min before`);
    this.#dayInput.hidden = this.#rangeSelect.value !== "day";
    this.#dayInput.max = formatter.formatIsoDate(view.origin);
    if (document.activeElement !== this.#dayInput)
      this.#dayInput.value ||= addDays(this.#dayInput.max, -1);
    this.#renderTable();
    this.#drawChart();
    this.#fetchRange();
  }

  #getDay() {
    return this.#dayInput.hidden ? "" : this.#dayInput.value;
  }

  #getSelection() {
    return JSON.stringify([this.#view.selectedId, this.#rangeSelect.value, this.#getDay()]);
  }

  #getHourCount() {
    return Number(this.#rangeSelect.value) || 24;
  }

  async #fetchRange() {
    const { selectedId: id, origin, forecast, isOperator } = this.#view;
    const [selection, day] = [this.#getSelection(), this.#getDay()];
    const key = JSON.stringify([selection, day || [origin, forecast.latest_reading]]);
    const isCurrent = key === this.#fetched?.key && Date.now() - this.#fetched.timeMs < MAX_AGE_MS;
    if (isCurrent || this.#requestKey === selection || origin <= 0) return;
    this.#requestKey = selection;
    // The extra hour holds the origins of the first forecasts in the range.
    const range = day
      ? `start=${addDays(day, -1)}T23:00&end=${addDays(day, 1)}T00:00`
      : `start=${origin - (this.#getHourCount() + 1) * HOUR_S}`;
    try {
      const [page, series] = await Promise.all([
        requestJson(
          `v1/archive?detectors=${encodeURIComponent(id)}&include=typical,interval&${range}`,
        ),
        isOperator ? requestJson(`v1/series?detector=${encodeURIComponent(id)}&${range}`) : null,
      ]);
      if (selection !== this.#getSelection()) return;
      this.#fetched = { selection, key, timeMs: Date.now(), entries: page.entries, series };
      this.#drawChart();
      const oldest =
        page.oldest_origin && this.#view.formatter.formatDayAndClock(parseTime(page.oldest_origin));
      const isEmpty = day && !page.entries.length;
      setText(
        "chart-note",
        isEmpty
          ? `No forecasts are archived for this day.${oldest ? ` The archive begins ${oldest}.` : ""}`
          : "",
      );
    } catch (error) {
      setText("chart-note", `Earlier values could not be loaded. ${error.message}`);
    } finally {
      if (this.#requestKey === selection) this.#requestKey = null;
    }
  }

  #drawChart() {
    const { selectedId: id, origin, forecast, horizonIndex } = this.#view;
    const { entries = [], series = null } =
      this.#fetched?.selection === this.#getSelection() ? this.#fetched : {};
    const maxStepS = 3 * forecast.interval_s;
    const listPast = (field, index) =>
      entries.map((entry) => [
        parseTime(entry.origin) + 60 * forecast.horizons_min[index],
        entry[field]?.[id]?.[index] ?? null,
      ]);
    // Earlier forecasts end at the origin: beyond it, only the current forecast is valid.
    const buildPastLine = (field) =>
      markGaps(
        listPast(field, horizonIndex).filter(([time]) => time <= origin),
        maxStepS,
      );
    const buildCurrentLine = (field) =>
      forecast.horizons_min.map((horizon, index) => [
        origin + 60 * horizon,
        forecast[field]?.[id]?.[index] ?? null,
      ]);
    const pastTypical = listPast("typical", 0).filter(([time]) => time <= origin);
    const lines = {
      actual: markGaps(series?.actual ?? [], maxStepS),
      past: buildPastLine("forecasts"),
      pastLower: buildPastLine("lower"),
      pastUpper: buildPastLine("upper"),
      current: buildCurrentLine("forecasts"),
      lower: buildCurrentLine("lower"),
      upper: buildCurrentLine("upper"),
      typical: [...markGaps(pastTypical, maxStepS), ...buildCurrentLine("typical")],
    };
    const spans = [
      ...listFlaggedSpans(entries, forecast.interval_s),
      ...(series?.suspect_spans ?? []).map(([start, end, cause]) => [
        start,
        end,
        describeSuspectCause(cause),
      ]),
    ];
    const end = this.#getDay() && this.#view.formatter.getDayEnd(this.#getDay());
    const range = end
      ? [end - 24 * HOUR_S, end]
      : [origin - this.#getHourCount() * HOUR_S, origin + HOUR_S + 180];
    getElement("chart").classList.toggle("empty", origin <= 0);
    this.chart.draw(lines, spans, range, origin);
  }

  #renderTable() {
    const { forecast, formatter, origin, selectedId: id } = this.#view;
    const rows = forecast.horizons_min.map((horizon, index) => {
      const formatField = (field) => formatter.formatValue(forecast[field]?.[id]?.[index]);
      return createRow(
        `${origin > 0 ? formatter.formatClock(origin + 60 * horizon) : ""} (+${horizon} min)`,
        formatField("forecasts"),
        Number.isFinite(forecast.lower?.[id]?.[index])
          ? `${formatField("lower")}–${formatField("upper")}`
          : "–",
        formatField("typical"),
      );
    });
    updateChildren(getElement("horizons"), ...rows);
  }
}
