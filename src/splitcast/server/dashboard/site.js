// The dashboard of one site. With a read token it omits readings, annotations and the gain report.

import { AnnotationEditor, describeAnnotation, fetchAnnotations } from "./annotations.js";
import { DetectorPanel } from "./detector.js";
import { computeDeviations } from "./deviation.js";
import { getElement, setText } from "./dom.js";
import { createFormatter, parseTime } from "./format.js";
import { renderGainReport } from "./gain.js";
import { findFeedStop, renderHealth } from "./health.js";
import { describeCongestion, formatDeviation, listOtherFlags, Overview } from "./overview.js";
import { renderProblems } from "./problems.js";
import { RoadMap } from "./road_map.js";
import { renderRoutes } from "./routes.js";
import {
  downloadFile,
  getPageState,
  PermissionError,
  requestJson,
  setPageState,
  startPolling,
} from "./session.js";
import { renderSuspects } from "./suspects.js";
import { describeFlag } from "./terms.js";

const POLL_PERIOD_MS = 1500;
const SLOW_POLL_PERIOD_MS = 15_000; // of the detectors, annotations, routes and gain report

// What the components render. `site` is the body of /v1/detectors.
const view = {
  site: null,
  formatter: createFormatter({ time_zone: "UTC", display_unit: {} }),
  forecast: null,
  actuals: null,
  annotations: [],
  flaggedSince: {},
  isOperator: true,
};
const horizonInputs = [...document.querySelectorAll("[name=horizon]")];
const overview = new Overview(selectDetector);
const panel = new DetectorPanel();
const editor = new AnnotationEditor(view, () => refreshAnnotations().catch(showAnnotationError));
let roadMap = null;
let rankingKey = null;
let slowPoll = { timeMs: -Infinity, flagsKey: null };
let isActualsPending = false;

function selectDetector(id) {
  setPageState("detector", id);
  renderForecast();
  getElement("detector").scrollIntoView({ block: "nearest", behavior: "smooth" });
}

function describeDetector(id) {
  const { deviations, detectors, formatter } = view;
  const [name, deviation] = [detectors.get(id).name || id, deviations?.get(id)];
  if (!deviation) return [name];
  const value = `${formatter.formatValue(deviation.value)} ${formatter.unit}`;
  const valueText =
    deviation.value === null ? "no forecast" : `${value} (${formatDeviation(deviation, formatter)})`;
  const rows =
    deviation.level === "closed"
      ? [[name, "closed"]]
      : [[name, valueText], ...describeCongestion(view, id, view.horizonIndex)];
  return [
    ...rows.map((row) => row.join(": ")),
    ...listOtherFlags(deviation).map((flag) => describeFlag(flag)[0]),
    ...deviation.annotations.map((annotation) => describeAnnotation(annotation, formatter)),
  ];
}

function replaceSite(site) {
  Object.assign(view, { site, formatter: createFormatter(site, () => view.status.origin) });
  view.detectors = new Map(site.detectors.map((detector) => [detector.detector_id, detector]));
  document.title = `${site.site_id} · splitcast`;
  setText("site-id", site.site_id);
  const located = site.detectors.filter(({ latitude }) => latitude !== null);
  const positions = new Map(
    located.map((detector) => [detector.detector_id, [detector.latitude, detector.longitude]]),
  );
  const [detectorCount, omittedCount] = [view.detectors.size, view.detectors.size - positions.size];
  getElement("map-section").hidden = !positions.size;
  getElement("map-hint").hidden = !omittedCount || site.isProvisional;
  setText(
    "map-omission",
    positions.size ? `The map omits ${omittedCount} of ${detectorCount} detectors.` : "There is no map.",
  );
  roadMap?.remove();
  const options = { describeDetector, selectDetector, radius: positions.size > 300 ? 3 : 5 };
  roadMap = positions.size ? new RoadMap(getElement("map"), positions, site.links, options) : null;
}

// Stands in for /v1/detectors until the worker answers: no names, the API's unit, and UTC.
function buildProvisionalSite({ site_id, unit, interval_s, horizons_min, forecasts }) {
  return {
    site_id,
    interval_s,
    horizon_ends_s: horizons_min.map((horizon) => 60 * horizon),
    isProvisional: true,
    time_zone: "UTC",
    display_unit: { name: unit, factor: 1, decimal_count: 2 },
    detectors: Object.keys(forecasts).map((id) => ({ detector_id: id, latitude: null })),
    links: [],
  };
}

function renderForecast() {
  const { forecast, formatter } = view;
  if (!forecast) return;
  view.horizonIndex = Math.max(forecast.horizons_min.indexOf(Number(getPageState("horizon"))), 0);
  horizonInputs[view.horizonIndex].checked = true;
  view.origin = parseTime(forecast.origin);
  view.targetTime = view.origin + 60 * forecast.horizons_min[view.horizonIndex];
  view.feedStop = findFeedStop(view.status, view.site.interval_s);
  view.deviations = computeDeviations(forecast, view.horizonIndex, view.annotations);
  const key = JSON.stringify([
    forecast.origin,
    forecast.latest_reading,
    view.horizonIndex,
    [...view.deviations].map(([id, { level }]) => id + level),
  ]);
  if (key !== rankingKey) overview.rankDetectors(view.deviations);
  rankingKey = key;
  // Until the user selects a detector, the chart keeps the one that ranked first at the start.
  view.selectedId = [getPageState("detector"), view.selectedId, overview.rankedIds[0]].find((id) =>
    view.deviations.has(id),
  );
  setText("origin", view.origin > 0 ? formatter.formatFullTime(view.origin) : "");
  overview.render(view);
  roadMap?.showDeviations(view.deviations);
  roadMap?.showSelection(view.selectedId);
  panel.render(view);
  editor.render();
  renderProblems(view);
}

async function requestAsOperator(sendOperatorRequest) {
  try {
    return view.isOperator ? await sendOperatorRequest() : null;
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

function showAnnotationError(error) {
  setText("annotation-error", `The list could not be updated. ${error.message}`);
}

async function refreshAnnotations() {
  view.annotations = (await requestAsOperator(fetchAnnotations)) ?? [];
  setText("annotation-error", "");
  renderForecast();
}

async function refreshSlowParts() {
  requestJson("v1/routes").then(
    ({ routes }) => renderRoutes(routes),
    () => renderRoutes([]), // outdated travel times must not look current
  );
  const { flagged_since: flaggedSince, suspects, ...site } = await requestJson("v1/detectors");
  view.flaggedSince = flaggedSince;
  if (JSON.stringify(site) !== JSON.stringify(view.site)) replaceSite(site);
  renderSuspects(suspects, view);
  refreshAnnotations().catch(showAnnotationError);
  requestAsOperator(() => requestJson("v1/gain")).then(
    (report) => report && renderGainReport(report, view.formatter),
    showGainError,
  );
}

async function refreshActuals() {
  if (isActualsPending) return;
  isActualsPending = true;
  const latest = await requestAsOperator(() => requestJson("v1/actuals")).catch(() => null);
  [view.actuals, view.actualAgesS, isActualsPending] = [latest?.actuals, latest?.ages_s, false];
  renderForecast();
}

// Only the status and the forecast come from the site's server. The rest needs its worker and its
// disk, whose failure must hide neither the problems nor the current forecasts.
async function refreshPage() {
  const status = (view.status = await requestJson("v1/status"));
  document.body.classList.add("signed-in");
  const flagsKey = JSON.stringify(status.flagged_detectors);
  const isDue = Date.now() - slowPoll.timeMs >= SLOW_POLL_PERIOD_MS;
  if (!view.site || view.site.isProvisional || isDue || flagsKey !== slowPoll.flagsKey) {
    slowPoll = { timeMs: Date.now(), flagsKey };
    if (view.site) refreshSlowParts().catch(showGainError);
    else {
      renderProblems(view);
      await refreshSlowParts().catch(async () =>
        replaceSite(buildProvisionalSite(await requestJson("v1/forecast"))),
      );
    }
  }
  renderHealth(status, view.site, view.formatter);
  renderProblems(view);
  if (!status.serving) throw new Error("The site is restarting and has no forecasts yet.");
  refreshActuals();
  view.forecast = await requestJson("v1/forecast?include=typical,interval,speed,congestion");
  renderForecast();
  return view.origin > 0 ? view.formatter.formatFullTime(view.origin) : "";
}

const listFlagged = (flag) =>
  flag === "*" ? [...view.detectors.keys()] : (view.forecast.detector_flags[flag] ?? []);

// By the `data-action` of a button. Each gets the button's other data attributes.
const ACTIONS = {
  filter: ({ text }) => overview.toggleFilter(text),
  show: ({ flag }) => {
    overview.setFilter(describeFlag(flag)[0]);
    if (listFlagged(flag).length) selectDetector(listFlagged(flag)[0]);
  },
  select: ({ id }) => selectDetector(id),
  notices: () => getElement("notice-section").focus(),
  declare: ({ kind, flag }) =>
    view.site.isProvisional // the form needs the region's time zone
      ? setText("annotation-result", "Nothing can be declared until the site's worker answers.")
      : editor.openForm(kind, flag === undefined ? [view.selectedId] : listFlagged(flag)),
  cancel: ({ id }) => editor.cancelAnnotation(id),
  end: ({ id }) => editor.endAnnotation(id),
  undo: () => editor.undoCancellation(),
  series: () => panel.downloadSeries(),
  report: () =>
    downloadFile(
      "v1/gain?format=markdown",
      `splitcast-gain-${view.site.site_id}-${view.formatter.formatIsoDate(view.origin)}.md`,
    ).catch(showGainError),
};

document.body.addEventListener("click", ({ target, detail: clickCount }) => {
  if (clickCount > 1) return; // the first click may have moved another button under the pointer
  const data = target.closest("[data-action]")?.dataset;
  if (data && (view.forecast || data.action === "notices")) ACTIONS[data.action](data);
});
for (const input of horizonInputs) {
  input.addEventListener("change", () => {
    setPageState("horizon", input.value);
    renderForecast();
  });
}
startPolling(refreshPage, POLL_PERIOD_MS);
