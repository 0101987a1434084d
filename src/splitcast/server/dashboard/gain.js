// A site's gain report, on its dashboard and on the demo's region map.

import { createElement, createRow, getElement, setText, updateChildren } from "./dom.js";
import { formatNumber, formatPercent } from "./format.js";

export function renderGainReport(report, formatter) {
  const rows = Object.values(report.periods).map((period) =>
    createRow(
      period.title,
      formatNumber(period.hour_count),
      formatter.formatValue(period.served_mae, 1),
      formatter.formatValue(period.fallback_mae, 1),
      createElement(
        "strong",
        { class: { better: "good", worse: "bad" }[period.result] ?? "" },
        formatPercent(period.gain_percent, 2),
      ),
      period.interval_percent?.map((bound) => formatPercent(bound, 2)).join(" to ") ?? "–",
    ),
  );
  const details = [report.periods.outages, report.congestion].filter((each) => each?.served_mae);
  setText("gain-summary", report.summary);
  setText("gain-details", details.map(({ summary }) => summary).join(" "));
  const budget = `${report.peer_budget_bytes_per_s / 1000} KB/s`;
  setText("gain-cost", `The site sends its neighbors no readings, and at most ${budget}.`);
  setText("gain-unit", `Mean absolute error in ${formatter.unit}`);
  setText("gain-method", report.method);
  updateChildren(getElement("gain-periods"), ...rows);
}
