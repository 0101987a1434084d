// The dashboard of one site.

import { drawChart } from "./chart.js";
import {
  createBadge, createElement, createRow, formatNumber, formatOrigin, getElement, setText,
} from "./dom.js";
import { requestJson, startPolling } from "./session.js";

const RATE_SAMPLE_COUNT = 11;
const PREDICTOR_LABELS = {
  served: "Served forecast",
  fallback: "Fallback (no neighbors)",
  profile: "Time-of-day profile",
  persistence: "Persistence",
};

const detectorSelect = getElement("detector");
const horizonSelect = getElement("horizon");
let statusSamples = [];
let forecast = null;
let series = null;

function computeKilobytesPerSecond(getByteCount) {
  const [first, last] = [statusSamples[0], statusSamples.at(-1)];
  return (getByteCount(last) - getByteCount(first)) / (last.receivedAtMs - first.receivedAtMs);
}

function renderStatus(status) {
  statusSamples = [...statusSamples, { ...status, receivedAtMs: performance.now() }]
    .filter((sample) => sample.incarnation === status.incarnation)
    .slice(-RATE_SAMPLE_COUNT);
  const rate = computeKilobytesPerSecond((sample) => sample.peer_bytes_sent);
  const budget = status.peer_budget_bytes_per_s / 1000;
  document.title = `${status.site_id} · splitcast`;
  setText("site-id", status.site_id);
  getElement("mode").replaceChildren(createBadge(status.mode ?? "recovering"));
  setText("origin", status.origin ? formatOrigin(new Date(1000 * status.origin)) : "");
  setText("step", formatNumber(status.step));
  setText("update-count", formatNumber(status.update_count));
  setText("gradient-count", formatNumber(status.gradients_applied));
  setText("byte-rate", `${formatNumber(rate, 1)} of ${budget} KB/s`);
  getElement("budget").value = rate / budget || 0;
  getElement("neighbors").replaceChildren(...Object.entries(status.neighbors).map(createNeighborRow));
  renderErrors(status.errors);
}

function createNeighborRow([siteId, neighbor]) {
  const isConnected = neighbor.connection === "connected";
  const badge = createBadge(isConnected ? neighbor.state : neighbor.connection);
  const cause = createElement("small", {}, neighbor.connection_error ?? "");
  return createRow(
    siteId,
    isConnected ? badge : createElement("div", {}, badge, cause),
    formatNumber(neighbor.staleness),
    formatNumber(neighbor.gradients_applied),
    formatNumber(computeKilobytesPerSecond((sample) => sample.neighbors[siteId]?.bytes_sent), 1),
  );
}

function renderErrors(errors) {
  const rows = Object.entries(errors).map(([predictor, values]) => {
    const cells = values.map((value, index) => {
      const lowest = Math.min(...Object.values(errors).map((row) => row[index] ?? Infinity));
      const text = formatNumber(value, lowest < 0.1 ? 4 : 2);
      return value === lowest ? createElement("strong", {}, text) : text;
    });
    return createRow(PREDICTOR_LABELS[predictor], ...cells);
  });
  getElement("errors").replaceChildren(...rows);
}

// Leaves an unchanged list alone, since replacing the options closes an open menu.
function updateOptions(select, values, suffix = "") {
  const currentValues = Array.from(select.options, (option) => option.value);
  if (JSON.stringify(currentValues) === JSON.stringify(values)) return;
  select.replaceChildren(
    ...values.map((value) => new Option(value + suffix, value, false, value === select.value)),
  );
}

function renderForecast() {
  updateOptions(detectorSelect, Object.keys(forecast.forecasts));
  updateOptions(horizonSelect, forecast.horizons_min.map(String), " min");
  setText("unit", forecast.unit.replace("/interval", ` per ${forecast.interval_s} s`));
  const flags = Object.entries(forecast.detector_flags ?? {});
  setText("flags", flags.map(([flag, ids]) => `${ids.length} ${flag}: ${ids.join(", ")}`).join("\n"));
}

function renderChart() {
  if (!series) return;
  const lines = { actual: series.actual, forecast: series.forecasts[horizonSelect.value] };
  drawChart(getElement("chart"), lines, Date.parse(forecast.origin) / 1000, 2 * forecast.interval_s);
}

async function refreshSeries() {
  const response = await requestJson(`v1/series?detector=${encodeURIComponent(detectorSelect.value)}`);
  if (response.detector_id !== detectorSelect.value) return;
  series = response;
  renderChart();
}

detectorSelect.addEventListener("change", () => {
  series = null;
  getElement("chart").replaceChildren();
  refreshSeries().catch((error) => setText("alert", error.message));
});
horizonSelect.addEventListener("change", renderChart);
new ResizeObserver(renderChart).observe(getElement("chart").parentElement);

startPolling(async () => {
  const status = await requestJson("v1/status");
  renderStatus(status);
  if (status.serving) {
    forecast = await requestJson("v1/forecast");
    renderForecast();
    await refreshSeries();
  }
  return status.problems;
});
