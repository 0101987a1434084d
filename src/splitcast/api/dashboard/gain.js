// The gain report, and its download as a file without readings.

import { createElement, createRow, getElement, setText, updateChildren } from "./dom.js";
import { formatNumber, formatPercent } from "./format.js";
import { sendRequest } from "./session.js";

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
  setText("gain-summary", report.summary);
  setText("gain-unit", `Mean absolute error in ${formatter.unit}`);
  setText("gain-method", report.method);
  updateChildren(getElement("gain-periods"), ...rows);
  getElement("gain-download").dataset.fileName =
    `splitcast-gain-${report.site_id}-${report.end.slice(0, 10)}.md`;
}

getElement("gain-download").addEventListener("click", async ({ target }) => {
  try {
    const href = URL.createObjectURL(await (await sendRequest("v1/gain?format=markdown")).blob());
    createElement("a", { href, download: target.dataset.fileName }).click();
    setTimeout(() => URL.revokeObjectURL(href), 60_000);
  } catch (error) {
    setText("gain-summary", `The report could not be downloaded. ${error.message}`);
  }
});
