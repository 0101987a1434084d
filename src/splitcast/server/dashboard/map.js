// The region map of `splitcast demo`. Controls are created once, so they keep the focus.

import { computeDeviations } from "./deviation.js";
import {
  createBadge,
  createElement,
  createRow,
  getElement,
  setText,
  updateChildren,
} from "./dom.js";
import { createFormatter, formatNumber, parseTime } from "./format.js";
import { renderGainReport } from "./gain.js";
import { RoadMap } from "./road_map.js";
import { requestJson, startPolling } from "./session.js";
import { describeNeighborUse } from "./terms.js";

const POLL_PERIOD_MS = 1000;
const LABEL_SIZE_PX = [54, 24];
const PROCESS_STATES = {
  starting: ["Starting", "neutral"],
  paused: ["Paused", "warning"],
  down: ["Down", "bad"],
  unreachable: ["Not answering", "bad"],
};

let region = null; // the body of /roads, with the page's elements
let formatter = null;

const getDetectorUrl = (siteId, detectorId) =>
  `${region.sites[siteId].dashboard_url}&detector=${detectorId}`;

function createActionButton(siteId, attributes, getAction) {
  const button = createElement("button", attributes);
  button.addEventListener("click", () => {
    if (button.getAttribute("aria-disabled") === "true") return; // `disabled` would drop the focus
    requestJson(`sites/${siteId}/${getAction()}`, "POST").then(
      () => setText("action-error", ""),
      (error) => setText("action-error", error.message),
    );
  });
  return button;
}

// Adds the site's row and label, and returns the function that updates them from its summary.
function addSite(siteId, site) {
  let state = "starting";
  const link = { href: site.dashboard_url, target: "_blank" };
  const label = createElement("a", { ...link, tabindex: -1 }, siteId);
  const center = region.coordinates[site.detectors[0]]; // where the site's roads meet
  const icon = L.divIcon({ html: label, className: "site-label", iconSize: LABEL_SIZE_PX });
  L.marker(center, { icon, keyboard: false }).addTo(region.roadMap.map);
  const pauseButton = createActionButton(siteId, {}, () =>
    state === "paused" ? "resume" : "pause",
  );
  const killButton = createActionButton(siteId, { class: "bad" }, () => "kill");
  killButton.textContent = "Kill";
  const row = createRow(
    createElement("a", link, siteId),
    "",
    "",
    "",
    createElement("div", { class: "actions" }, pauseButton, killButton),
  );
  const [, stateCell, stepCell, errorCell] = row.cells;
  stepCell.className = errorCell.className = "optional";
  getElement("sites").append(row);
  return (summary) => {
    state = summary.state;
    const usedCount = Object.keys(summary.forecast.neighbor_steps ?? {}).length;
    const isFeedDown = summary.forecast.detector_flags?.stale?.length === site.detectors.length;
    const badge = isFeedDown
      ? ["Feed down", "bad"]
      : (PROCESS_STATES[state] ?? describeNeighborUse(usedCount, site.neighbors.length));
    label.className = `badge ${badge[1]}`;
    row.title = summary.problem ?? "";
    updateChildren(stateCell, createBadge(badge));
    updateChildren(stepCell, formatNumber(summary.step));
    updateChildren(errorCell, formatter.formatValue(summary.errors.served?.[0]));
    updateChildren(pauseButton, state === "paused" ? "Resume" : "Pause");
    for (const button of [pauseButton, killButton])
      button.setAttribute("aria-disabled", state === "down");
    const unknown = site.detectors.map((id) => [id, { level: "unknown", flags: [] }]);
    region.roadMap.showDeviations(
      summary.forecast.forecasts ? computeDeviations(summary.forecast, 0) : unknown,
    );
  };
}

async function buildRegion() {
  region = await requestJson("roads");
  formatter = createFormatter(region);
  document.body.classList.add("signed-in");
  const sites = Object.entries(region.sites);
  const owners = new Map(
    sites.flatMap(([siteId, site]) => site.detectors.map((id) => [id, siteId])),
  );
  region.roadMap = new RoadMap(
    getElement("map"),
    new Map(Object.entries(region.coordinates)),
    region.links,
    {
      describeDetector: (id) => [`${region.names[id] ?? id} (${owners.get(id)})`],
      selectDetector: (id) => open(getDetectorUrl(owners.get(id), id), "_blank", "noopener"),
      radius: sites.length > 25 ? 1.5 : 3,
    },
  );
  const routePositions = region.route.map((id) => region.coordinates[id]);
  L.polyline(routePositions, { className: "route", interactive: false })
    .addTo(region.roadMap.map)
    .bringToBack();
  region.updaters = new Map(sites.map(([siteId, site]) => [siteId, addSite(siteId, site)]));
  region.eventItems = [];
  region.highlightItems = [];
  // Labels that would overlap appear on zooming in. The last two sites are adjacent.
  const { map } = region.roadMap;
  const updateLabels = () => {
    const [first, second] = sites
      .slice(-2)
      .map(([, site]) => map.project(region.coordinates[site.detectors[0]]));
    getElement("map").classList.toggle("dense", second?.distanceTo(first) < LABEL_SIZE_PX[0]);
  };
  map.on("zoomend", updateLabels);
  updateLabels();
}

function renderEvents(reports) {
  reports.forEach(({ event, is_active: isActive, observation }, index) => {
    if (!region.eventItems[index]) {
      const link = createElement(
        "a",
        { href: getDetectorUrl(event.site_id, event.detector_id), target: "_blank" },
        `Watch ${event.site_id}`,
      );
      region.eventItems[index] = createElement(
        "li",
        {},
        createElement("strong", {}),
        ` ${event.description} `,
        link,
        createElement("p", {}),
      );
      getElement("events").append(region.eventItems[index]);
    }
    const [title, , observationText] = region.eventItems[index].children;
    title.className = isActive ? "bad" : "";
    updateChildren(
      title,
      `${isActive ? "Now, " : ""}${formatter.formatClock(event.start)}–${formatter.formatClock(event.end)}`,
    );
    updateChildren(observationText, observation);
  });
  region.roadMap.showSelection(reports.find((report) => report.is_active)?.event.detector_id);
}

function renderHighlights(highlights) {
  highlights.forEach(({ title, text, site_id: siteId, detector_id: detectorId }, index) => {
    if (!region.highlightItems[index]) {
      const attributes = { href: getDetectorUrl(siteId, detectorId), target: "_blank" };
      const children = [createElement("a", attributes, title), createElement("span", {})];
      region.highlightItems[index] = createElement("li", {}, ...children);
      getElement("highlights").append(region.highlightItems[index]);
    }
    updateChildren(region.highlightItems[index].lastChild, text);
  });
}

async function refreshPage() {
  if (!region) await buildRegion();
  const { sites, events, highlights, gain } = await requestJson("sites");
  for (const [siteId, updateSite] of region.updaters) updateSite(sites[siteId]);
  renderEvents(events);
  renderHighlights(highlights);
  if (gain) {
    setText("gain-title", `What neighbors add at ${gain.site_id}`);
    renderGainReport(gain, formatter);
  }
  const origin = Object.values(sites)
    .map(({ forecast }) => forecast.origin ?? "")
    .sort()
    .at(-1);
  const dataTime = origin && formatter.formatFullTime(parseTime(origin));
  if (dataTime) setText("origin", `${dataTime}, running at 60 times real time`);
  return dataTime;
}

startPolling(refreshPage, POLL_PERIOD_MS);
