// The region map of `splitcast demo`. Elements are created once, so a refresh loses no click.

import {
  createBadge, createElement, createRow, createSvgElement, formatNumber, formatOrigin, getElement,
  setText,
} from "./dom.js";
import { requestJson, startPolling } from "./session.js";

const SITE_SPACING = 130;
const SITE_RADIUS = 25;

let updaters = null; // one function per edge and site; each takes the sites by id

function createActionButton(siteId, action) {
  const button = createElement("button", {}, action);
  button.addEventListener("click", () =>
    requestJson(`/sites/${siteId}/${action}`, "POST").catch((error) => setText("alert", error.message)),
  );
  return button;
}

function addEdge(idA, idB, positions) {
  const [[x1, y1], [x2, y2]] = [positions[idA], positions[idB]];
  const line = createSvgElement("line", { x1, y1, x2, y2 });
  getElement("map").prepend(line);
  return (sites) =>
    line.classList.toggle("active", idB in sites[idA].neighbor_steps && idA in sites[idB].neighbor_steps);
}

function addSite({ site_id: siteId, dashboard_url: href }, [x, y]) {
  const link = { href, target: "_blank" };
  const circle = createSvgElement("circle", { cx: x, cy: y, r: SITE_RADIUS });
  const node = createSvgElement("a", link, circle, createSvgElement("text", { x, y }, siteId));
  const buttons = ["pause", "resume", "kill"].map((action) => createActionButton(siteId, action));
  const [pauseButton, resumeButton] = buttons;
  const row = createRow(createElement("a", link, siteId), "", "", "", "", "");
  const [, modeCell, stepCell, errorCell, rateCell, actionCell] = row.cells;
  actionCell.append(...buttons);
  getElement("map").append(node);
  getElement("sites").append(row);
  return ({ [siteId]: site }) => {
    node.dataset.state = site.state;
    modeCell.replaceChildren(createBadge(site.state));
    stepCell.textContent = formatNumber(site.step);
    errorCell.textContent = formatNumber(site.errors.served?.[0], 2);
    rateCell.textContent = formatNumber((site.peer_bytes_per_s ?? NaN) / 1000, 1);
    pauseButton.hidden = site.state === "paused";
    resumeButton.hidden = !pauseButton.hidden;
    for (const button of buttons) button.disabled = site.state === "down";
  };
}

function buildMap(sites) {
  const [height, width] = [0, 1].map((axis) => {
    const values = sites.map((site) => site.coordinates[axis]);
    return Math.max(...values) - Math.min(...values);
  });
  const scale = (SITE_SPACING * Math.sqrt(sites.length)) / (Math.max(width, height) || 1);
  const positions = Object.fromEntries(
    sites.map(({ site_id, coordinates }) => [site_id, [scale * coordinates[1], -scale * coordinates[0]]]),
  );
  const margin = 1.5 * SITE_RADIUS;
  const points = Object.values(positions);
  const corner = [0, 1].map((axis) => Math.min(...points.map((point) => point[axis])) - margin);
  const size = [width, height].map((extent) => scale * extent + 2 * margin);
  getElement("map").setAttribute("viewBox", [...corner, ...size].join(" "));
  return sites.flatMap((site) => [
    addSite(site, positions[site.site_id]),
    ...site.neighbors.filter((id) => id > site.site_id).map((id) => addEdge(site.site_id, id, positions)),
  ]);
}

startPolling(async () => {
  const sites = await requestJson("/sites");
  const sitesById = Object.fromEntries(sites.map((site) => [site.site_id, site]));
  updaters ??= buildMap(sites);
  for (const updateElement of updaters) updateElement(sitesById);
  const origin = sites.map((site) => site.origin ?? "").sort().at(-1);
  setText("origin", origin && formatOrigin(new Date(origin)));
  return sites.filter((site) => site.problem).map((site) => `${site.site_id}: ${site.problem}`);
});
