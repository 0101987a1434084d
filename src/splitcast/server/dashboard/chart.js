// One detector's chart. A line is a list of [Unix seconds, value] in time order.

import { createElement, createRow, getCssColor, getElement } from "./dom.js";

const LINES = {
  // name: [label, CSS color, uPlot options]
  pastUpper: [null, "band", { width: 0 }],
  pastLower: [null, "band", { width: 0 }],
  upper: [null, "band", { width: 0 }],
  lower: [null, "band", { width: 0 }],
  typical: ["Typical", "muted", { width: 1.5, dash: [5, 4] }],
  actual: ["Measured", "text", { width: 1.5 }],
  past: ["Forecast at the time", "accent", { width: 2 }],
  current: ["Current forecast", "accent", { width: 2.5, points: { show: true, size: 8 } }],
};
const NAMES = Object.keys(LINES);
const INTERVALS = { past: ["pastLower", "pastUpper"], current: ["lower", "upper"] };

export class DetectorChart {
  #element = getElement("chart");
  #tooltip = createElement("div", { id: "tooltip", hidden: "" });
  #spans = [];
  #extraRows = new Map();
  #origin = null;
  #range = [0, 1];

  constructor(site, formatter) {
    this.formatter = formatter;
    const axis = {
      stroke: () => getCssColor("muted"),
      grid: { stroke: () => getCssColor("border"), width: 1 },
      ticks: { show: false },
      font: "12px system-ui, sans-serif",
    };
    const band = (name) => ({
      series: INTERVALS[name].map((key) => NAMES.indexOf(key) + 1).reverse(),
      fill: () => getCssColor("band"),
    });
    const options = {
      ...this.#getSize(),
      padding: [18, 18, 0, 0],
      tzDate: (time) => uPlot.tzDate(new Date(1000 * time), site.time_zone),
      legend: { show: false },
      cursor: { y: false, drag: { x: false }, points: { show: false } },
      scales: {
        x: { range: () => this.#range },
        y: { range: (_, __, maximum) => [0, 1.08 * maximum || 1] },
      },
      axes: [
        { ...axis, size: 28, space: 64, values: (_, times) => times.map(formatter.formatClock) },
        { ...axis, size: 52, space: 36 },
      ],
      series: [
        {},
        ...Object.values(LINES).map(([, color, line]) => ({
          stroke: () => getCssColor(color),
          points: { show: false },
          ...line,
        })),
      ],
      bands: [band("past"), band("current")],
      hooks: { drawClear: [() => this.#drawBackground()], setCursor: [() => this.#showTooltip()] },
    };
    this.plot = new uPlot(options, [[], ...NAMES.map(() => [])], this.#element);
    this.plot.over.append(this.#tooltip);
    this.resizeObserver = new ResizeObserver(() => this.plot.setSize(this.#getSize()));
    this.resizeObserver.observe(this.#element);
  }

  // `spans` are [start, end, text, CSS color, optional label]. A null value in a line is a gap.
  // `extraRows` maps times to further [label, text] rows of the tooltip.
  draw(lines, spans, range, origin, extraRows) {
    [this.#spans, this.#range, this.#origin, this.#extraRows] = [spans, range, origin, extraRows];
    const tables = NAMES.map((name) => {
      const points = lines[name].filter(([time]) => time >= range[0] && time <= range[1]);
      return [
        points.map(([time]) => time),
        points.map(([, value]) => this.formatter.convertValue(value)),
      ];
    });
    // The mode 2 extends a line's null over the times of the other lines, up to its own points.
    // Otherwise the gap would begin only at the last point of any line.
    this.plot.setData(
      uPlot.join(
        tables,
        tables.map(() => [1, 2]),
      ),
    );
  }

  remove() {
    this.resizeObserver.disconnect();
    this.plot.destroy();
  }

  #getSize() {
    return { width: this.#element.clientWidth, height: this.#element.clientHeight };
  }

  #drawBackground() {
    if (!this.plot) return;
    const { ctx: context, bbox } = this.plot;
    const getX = (time) =>
      Math.min(Math.max(this.plot.valToPos(time, "x", true), bbox.left), bbox.left + bbox.width);
    const fillSpan = (start, end, color) => {
      context.fillStyle = getCssColor(color);
      context.fillRect(getX(start), bbox.top, getX(end) - getX(start), bbox.height);
    };
    context.save();
    context.font = `${12 * uPlot.pxRatio}px system-ui, sans-serif`;
    for (const [start, end, , color, label] of this.#spans) {
      fillSpan(start, end, color);
      if (!label || context.measureText(label).width > getX(end) - getX(start)) continue;
      const style = { fillStyle: getCssColor("text"), textAlign: "center", textBaseline: "top" };
      Object.assign(context, style);
      context.fillText(label, (getX(start) + getX(end)) / 2, bbox.top + 12 * uPlot.pxRatio);
    }
    if (this.#origin < this.#range[1] && this.#origin > this.#range[0]) {
      fillSpan(this.#origin, this.#range[1], "future");
      Object.assign(context, {
        fillStyle: getCssColor("muted"),
        textAlign: "center",
        textBaseline: "bottom",
      });
      context.fillText("now", getX(this.#origin), bbox.top - 2 * uPlot.pxRatio);
    }
    context.restore();
  }

  #showTooltip() {
    const { cursor, data, over } = this.plot ?? {};
    const time = data?.[0][cursor.idx];
    this.#tooltip.hidden = time === undefined;
    if (this.#tooltip.hidden) return;
    const getValue = (name) => data[NAMES.indexOf(name) + 1][cursor.idx];
    const formatLine = (name) => this.formatter.formatConverted(getValue(name));
    const rows = ["actual", "past", "current", "typical"]
      .filter((name) => Number.isFinite(getValue(name)))
      .flatMap((name) => [
        createRow(LINES[name][0], formatLine(name)),
        ...(Number.isFinite(getValue(INTERVALS[name]?.[0] ?? name)) && INTERVALS[name]
          ? [createRow("80% interval", INTERVALS[name].map(formatLine).join("–"))]
          : []),
      ]);
    rows.push(...(this.#extraRows.get(time) ?? []).map((row) => createRow(...row)));
    const notes = new Set(
      this.#spans.filter(([start, end]) => start <= time && time <= end).map(([, , text]) => text),
    );
    this.#tooltip.replaceChildren(
      createElement("strong", {}, this.formatter.formatDayAndClock(time)),
      createElement("table", {}, ...rows),
      ...[...notes].map((text) => createElement("div", { class: "warning" }, text)),
    );
    const width = this.#tooltip.offsetWidth;
    const left = cursor.left > over.clientWidth / 2 ? cursor.left - width - 12 : cursor.left + 12;
    this.#tooltip.style.left = `${Math.max(Math.min(left, over.clientWidth - width), -48)}px`;
  }
}
