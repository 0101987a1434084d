// The dashboard of one site. With a read token it omits readings and the gain report.

import { DetectorPanel } from "./detector.js";
import { computeDeviations } from "./deviation.js";
import { getElement, setText } from "./dom.js";
import { createFormatter, parseTime } from "./format.js";
import { renderGainReport } from "./gain.js";
import { renderHealth } from "./health.js";
import { formatDeviation, Overview } from "./overview.js";
import { RoadMap } from "./road_map.js";
import {
  getPageState,
  PermissionError,
  requestJson,
  setPageState,
  startPolling,
} from "./session.js";

const POLL_PERIOD_MS = 1500;
const SLOW_POLL_PERIOD_MS = 15_000; // of the detector list and the gain report

const horizonInputs = [...document.querySelectorAll("[name=horizon]")];
const overview = new Overview(selectDetector);
const panel = new DetectorPanel();
// What the components render. `site` is the body of /v1/detectors.
const view = { site: null, formatter: null, forecast: null, actuals: null, isOperator: true };
let roadMap = null;
let rankingKey = null;
let slowPollTimeMs = -Infinity;

function selectDetector(id) {
  setPageState("detector", id);
  renderForecast();
  getElement("detector").scrollIntoView({ block: "nearest", behavior: "smooth" });
}

function describeDetector(id) {
  const deviation = view.deviations.get(id);
  const value = `${view.formatter.formatValue(deviation?.value)} ${view.formatter.unit}`;
  return `${view.detectors.get(id).name || id}: ${value} (${deviation ? formatDeviation(deviation, view.formatter) : "–"})`;
}

function replaceSite(site) {
  Object.assign(view, { site, formatter: createFormatter(site) });
  view.detectors = new Map(site.detectors.map((detector) => [detector.detector_id, detector]));
  document.title = `${site.site_id} · splitcast`;
  setText("site-id", site.site_id);
  const located = site.detectors.filter(({ latitude }) => latitude !== null);
  const positions = new Map(
    located.map((detector) => [detector.detector_id, [detector.latitude, detector.longitude]]),
  );
  getElement("map-section").hidden = !positions.size;
  roadMap?.remove();
  const options = { describeDetector, selectDetector, radius: positions.size > 300 ? 3 : 5 };
  roadMap = positions.size ? new RoadMap(getElement("map"), positions, site.links, options) : null;
}

function renderForecast() {
  const { forecast, formatter } = view;
  if (!forecast) return;
  view.horizonIndex = Math.max(forecast.horizons_min.indexOf(Number(getPageState("horizon"))), 0);
  horizonInputs[view.horizonIndex].checked = true;
  view.origin = parseTime(forecast.origin);
  view.targetTime = view.origin + 60 * forecast.horizons_min[view.horizonIndex];
  view.deviations = computeDeviations(forecast, view.horizonIndex);
  const key = JSON.stringify([
    forecast.origin,
    forecast.latest_reading,
    view.horizonIndex,
    [...view.deviations].map(([id, { level }]) => id + level),
  ]);
  if (key !== rankingKey) overview.rankDetectors(view.deviations);
  rankingKey = key;
  // Until the user selects a detector, the chart shows the one that ranks first.
  view.selectedId = view.deviations.has(getPageState("detector"))
    ? getPageState("detector")
    : overview.rankedIds[0];
  setText("origin", view.origin > 0 ? formatter.formatFullTime(view.origin) : "");
  overview.render(view);
  roadMap?.showDeviations(view.deviations);
  roadMap?.showSelection(view.selectedId);
  panel.render(view);
}

async function requestOperatorJson(path) {
  try {
    return view.isOperator ? await requestJson(path) : null;
  } catch (error) {
    if (!(error instanceof PermissionError)) throw error;
    view.isOperator = false;
    document.body.classList.add("read-only");
    return null;
  }
}

function showGainError(error) {
  setText("gain-summary", `The report could not be updated. ${error.message}`);
}

async function refreshSlowParts() {
  const site = await requestJson("v1/detectors");
  document.body.classList.add("signed-in");
  if (JSON.stringify(site) !== JSON.stringify(view.site)) replaceSite(site);
  slowPollTimeMs = Date.now();
  requestOperatorJson("v1/gain").then(
    (report) => report && renderGainReport(report, view.formatter),
    showGainError,
  );
}

async function refreshPage() {
  const status = await requestJson("v1/status");
  if (!view.site) await refreshSlowParts();
  if (Date.now() - slowPollTimeMs >= SLOW_POLL_PERIOD_MS) {
    slowPollTimeMs = Date.now();
    // These requests read the disk, whose failure must not hide the current forecasts.
    refreshSlowParts().catch(showGainError);
  }
  renderHealth(status, view.site, view.formatter);
  if (!status.serving) throw new Error("The site is restarting and has no forecasts yet.");
  const [forecast, latest] = await Promise.all([
    requestJson("v1/forecast?include=typical,interval,speed"),
    requestOperatorJson("v1/actuals"),
  ]);
  Object.assign(view, { forecast, actuals: latest?.actuals });
  renderForecast();
}

for (const input of horizonInputs) {
  input.addEventListener("change", () => {
    setPageState("horizon", input.value);
    renderForecast();
  });
}
startPolling(refreshPage, POLL_PERIOD_MS, (time) => view.formatter.formatFullTime(time));
