// The selected detector: what is wrong with it, its chart, and its current forecast as a table.

import { describeAnnotation } from "./annotations.js";
import { DetectorChart } from "./chart.js";
import { isClosedAt, isClosureDetected } from "./deviation.js";
import { createElement, createRow, getElement, setText, updateChildren } from "./dom.js";
import { formatNumber, formatProbability, parseTime } from "./format.js";
import { describeCongestion, listOtherFlags } from "./overview.js";
import { createActionButton } from "./problems.js";
import { downloadFile, getPageState, requestJson, setPageState } from "./session.js";
import { ANNOTATION_KINDS, describeFlag, describeSuspectCause, explainFlag } from "./terms.js";

const HOUR_S = 3600;
const MAX_AGE_MS = 30_000; // of the fetched range; late readings change it without a new origin
const FLAG_COLORS = {
  stale: "suspect",
  stuck: "suspect",
  implausible: "suspect",
  closed: "closure",
};
const MAX_STEP_INTERVALS = 3; // a longer step between two points is a gap
const MAX_LISTED_GAPS = 3;
const BYTE_ORDER_MARK = "\uFEFF";

const addDays = (isoDate, dayCount) =>
  new Date(Date.parse(isoDate) + dayCount * 24e3 * HOUR_S).toISOString().slice(0, 10);

// Adds a null value wherever consecutive points are more than maxStepS apart.
const markGaps = (points, maxStepS) =>
  points.flatMap((point, index) =>
    index && point[0] - points[index - 1][0] > maxStepS ? [[point[0] - 1, null], point] : [point],
  );

// The archive keeps the flags of a closure that was cancelled later. The operator sees the current
// declarations in their place, and a reader is told only what was forecast.
function listFlaggedSpans(entries, intervalS, isOperator) {
  const spans = [];
  for (const [flag, color] of Object.entries(FLAG_COLORS)) {
    const isClosure = flag === "closed";
    const text = isClosure && !isOperator ? "Forecast as closed" : describeFlag(flag)[0];
    let span = null;
    for (const end of entries
      .filter(({ detector_flags: flags }) =>
        isClosure && isOperator ? isClosureDetected(Object.keys(flags)) : flags[flag],
      )
      .map((entry) => parseTime(entry.origin))) {
      if (span?.[1] >= end - 2 * intervalS) span[1] = end;
      else spans.push((span = [end - intervalS, end, text, color]));
    }
  }
  return spans;
}

// Follows the pages, of which a day has several at intervals under a minute.
async function fetchArchive(query, start) {
  const page = await requestJson(`v1/archive?${query}&start=${start}`);
  if (!page.next_start) return page;
  const rest = await fetchArchive(query, parseTime(page.next_start));
  return {
    ...page,
    entries: page.entries.concat(rest.entries),
    missing_periods: page.missing_periods.concat(rest.missing_periods),
  };
}

function describeGaps(page, day, rangeStart, formatter) {
  const oldest = parseTime(page.oldest_origin);
  const beginning = oldest ? ` The archive begins ${formatter.formatDayAndClock(oldest)}.` : "";
  if (!page.entries.length) return day ? `No forecasts are archived for this day.${beginning}` : "";
  const gaps = page.missing_periods
    .map(([start, end]) => [Math.max(parseTime(start), rangeStart), parseTime(end)])
    .filter(([start, end]) => end - start >= MAX_STEP_INTERVALS * page.interval_s);
  const texts = gaps.slice(0, MAX_LISTED_GAPS).map((gap) => formatter.formatPeriod(...gap));
  if (gaps.length > texts.length) texts.push(`and ${gaps.length - texts.length} more periods`);
  return gaps.length ? `No forecasts are archived from ${texts.join("; ")}.` : "";
}

function describeUnscreened(series, formatter) {
  if (!series?.unscreened_until) return "";
  const time = formatter.formatDayAndClock(series.unscreened_until);
  return `Measurements up to ${time} are unscreened, so they may be in a wrong unit.`;
}

export class DetectorPanel {
  #rangeSelect = getElement("range");
  #dayInput = getElement("day");
  #day = null; // the last complete date of #dayInput
  #fetched = null; // { selection, key, timeMs, entries, series }
  #requestKey = null;
  #site = null;
  #view = null;

  constructor() {
    this.#rangeSelect.value = getPageState("range") ?? "3";
    this.#rangeSelect.value ||= "3";
    this.#rangeSelect.addEventListener("change", () => {
      setPageState("range", this.#rangeSelect.value);
      if (this.#view) this.render(this.#view);
    });
    // While a date is typed, the input is empty or has a year such as 0002. Writing to it would
    // discard the typed digits.
    const readDay = () => {
      if (!this.#dayInput.checkValidity()) return;
      setPageState("day", (this.#day = this.#dayInput.value));
      if (this.#view) this.render(this.#view);
    };
    this.#dayInput.addEventListener("change", readDay);
    this.#dayInput.value = getPageState("day") ?? "";
    readDay();
  }

  async downloadSeries() {
    const { selectedId: id, site, origin, formatter } = this.#view;
    const [start, end] = this.#getRange();
    const query = `detector=${encodeURIComponent(id)}&start=${start}&end=${end}`;
    const fileName = `splitcast-${site.site_id}-${id}-${this.#getDay() || formatter.formatIsoDate(origin)}.csv`;
    await downloadFile(
      `v1/series?${query}&format=csv&units=display`,
      fileName,
      BYTE_ORDER_MARK,
    ).catch((error) => setText("chart-note", `The file could not be downloaded. ${error.message}`));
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
    if (!this.#day && !this.#dayInput.hidden && view.origin > 0)
      this.#day = this.#dayInput.value = addDays(formatter.formatIsoDate(view.origin), -1);
    this.#renderFindings();
    this.#renderTable();
    this.#drawChart();
    this.#fetchRange();
  }

  #getDay() {
    return this.#dayInput.hidden ? null : this.#day;
  }

  #getSelection() {
    return JSON.stringify([this.#view.selectedId, this.#rangeSelect.value, this.#getDay()]);
  }

  // Returns the chart's [start, end). A day has 23 to 25 hours.
  #getRange() {
    const { origin, formatter } = this.#view;
    const day = this.#getDay();
    if (day) return [addDays(day, -1), day].map(formatter.getDayEnd);
    return [origin - (Number(this.#rangeSelect.value) || 24) * HOUR_S, origin + HOUR_S + 180];
  }

  #renderFindings() {
    const { selectedId: id, deviations, flaggedSince, formatter, isOperator } = this.#view;
    const deviation = deviations.get(id);
    const createItem = (tone, title, text, buttons) =>
      createElement(
        "li",
        { class: tone },
        createElement("div", {}, createElement("strong", {}, title), createElement("p", {}, text)),
        createElement("span", { class: "toolbar" }, ...buttons),
      );
    const periods = deviation.annotations.map((item) =>
      createItem(
        "bad",
        describeAnnotation(item, formatter),
        ANNOTATION_KINDS[item.kind].effect,
        [],
      ),
    );
    const findings = listOtherFlags(deviation).map((flag) => {
      const [[title, tone], { cause, advice, actions }] = [describeFlag(flag), explainFlag(flag)];
      const start = parseTime(flaggedSince[flag]?.[id]);
      return createItem(
        tone,
        start ? `${title} since ${formatter.formatDayAndClock(start)}` : title,
        `${cause} ${advice}`,
        (isOperator ? actions : []).map(([kind, text]) =>
          createActionButton("declare", text, { kind }),
        ),
      );
    });
    updateChildren(getElement("findings"), ...periods, ...findings);
  }

  async #fetchRange() {
    const { selectedId: id, origin, forecast, isOperator } = this.#view;
    const [selection, day] = [this.#getSelection(), this.#getDay()];
    const key = JSON.stringify([selection, day || [origin, forecast.latest_reading]]);
    const isCurrent = key === this.#fetched?.key && Date.now() - this.#fetched.timeMs < MAX_AGE_MS;
    if (isCurrent || this.#requestKey === selection || origin <= 0) return;
    this.#requestKey = selection;
    const [start, end] = this.#getRange();
    const detector = encodeURIComponent(id);
    try {
      const [page, series] = await Promise.all([
        // The extra hour holds the origins of the first forecasts in the range.
        fetchArchive(`detectors=${detector}&include=typical,interval&end=${end}`, start - HOUR_S),
        isOperator ? requestJson(`v1/series?detector=${detector}&start=${start}&end=${end}`) : null,
      ]);
      if (selection !== this.#getSelection()) return;
      this.#fetched = { selection, key, timeMs: Date.now(), entries: page.entries, series };
      this.#drawChart();
      const { formatter } = this.#view;
      const notes = [
        describeGaps(page, day, start, formatter),
        describeUnscreened(series, formatter),
      ];
      setText("chart-note", notes.filter(Boolean).join(" "));
    } catch (error) {
      setText("chart-note", `Earlier values could not be loaded. ${error.message}`);
    } finally {
      if (this.#requestKey === selection) this.#requestKey = null;
    }
  }

  #drawChart() {
    const { selectedId: id, origin, forecast, horizonIndex, annotations, formatter } = this.#view;
    const { entries = [], series = null } =
      this.#fetched?.selection === this.#getSelection() ? this.#fetched : {};
    const maxStepS = MAX_STEP_INTERVALS * forecast.interval_s;
    const listPast = (field, index) =>
      entries.map((entry) => [
        parseTime(entry.origin) + this.#site.horizon_ends_s[index],
        entry[field]?.[id]?.[index] ?? null,
      ]);
    // Earlier forecasts end at the origin: beyond it, only the current forecast is valid.
    const buildPastLine = (field) =>
      markGaps(
        listPast(field, horizonIndex).filter(([time]) => time <= origin),
        maxStepS,
      );
    const buildCurrentLine = (field) =>
      this.#site.horizon_ends_s.map((offsetS, index) => [
        origin + offsetS,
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
      typical: [
        ...markGaps(pastTypical, maxStepS),
        ...(pastTypical.at(-1)?.[0] < origin - maxStepS ? [[origin, null]] : []),
        ...buildCurrentLine("typical"),
      ],
    };
    const periods = annotations.filter(
      ({ kind, detectors }) => kind !== "confirmed_level" && detectors.includes(id),
    );
    const spans = [
      ...listFlaggedSpans(entries, forecast.interval_s, this.#view.isOperator),
      ...(series?.suspect_spans ?? []).map(([start, end, cause]) => [
        start,
        end,
        describeSuspectCause(cause),
        "suspect",
      ]),
      ...periods.map((item) => {
        const [text, { label }] = [
          describeAnnotation(item, formatter),
          ANNOTATION_KINDS[item.kind],
        ];
        const color = item.kind === "unknown_period" ? "suspect" : item.kind;
        return [item.start, item.end ?? origin, text, color, label];
      }),
    ];
    getElement("chart").classList.toggle("empty", origin <= 0);
    const extraRows = new Map(
      lines.current.map(([time], index) => [time, describeCongestion(this.#view, id, index)]),
    );
    this.chart.draw(lines, spans, this.#getRange(), origin, extraRows);
  }

  #renderTable() {
    const { forecast, formatter, origin, selectedId: id, deviations } = this.#view;
    const { flags } = deviations.get(id);
    const rows = forecast.horizons_min.map((horizon, index) => {
      const getField = (field) => forecast[field]?.[id]?.[index];
      const formatField = (field) => formatter.formatValue(getField(field));
      const time = origin + 60 * horizon;
      const isClosed = isClosedAt(getField("forecasts"), getField("upper"), flags);
      const hasInterval = Number.isFinite(getField("lower")) && !isClosed;
      const row = createRow(
        `${origin > 0 ? formatter.formatClock(time) : ""} (+${horizon}\u00A0min)`,
        isClosed ? "Closed" : formatField("forecasts"),
        hasInterval ? `${formatField("lower")}–${formatField("upper")}` : "–",
        formatField("typical"),
        formatProbability(isClosed ? null : getField("congestion")),
      );
      row.lastChild.className = "risk";
      return row;
    });
    const hasRisk = forecast.congestion?.[id]?.some(Number.isFinite);
    getElement("horizons").parentElement.classList.toggle("without-risk", !hasRisk);
    updateChildren(getElement("horizons"), ...rows);
  }
}
