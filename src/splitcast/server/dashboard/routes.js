// The travel times of the site's routes. The section is hidden while the site has none.

import { createElement, createRow, getElement, updateChildren } from "./dom.js";
import { formatNumber } from "./format.js";
import { describeFlag, isLastingFlag } from "./terms.js";

const formatMinutes = (seconds) => formatNumber(seconds === null ? NaN : seconds / 60, 1);

function describeHorizon(route, index) {
  const [time, lower, upper] = [route.travel_time_s, route.lower, route.upper].map((values) =>
    formatMinutes(values[index]),
  );
  if (route.closed[index]) return "Closed";
  if (route.travel_time_s[index] === null) return time;
  return createElement("span", {}, time, " ", createElement("small", {}, `${lower}–${upper}`));
}

function describeRoute({ route_id: routeId, missing_detectors: missing, detector_flags: flags }) {
  const notes = [
    ["No speed", missing],
    ...Object.entries(flags)
      .filter(([flag]) => isLastingFlag(flag))
      .map(([flag, ids]) => [describeFlag(flag)[0], ids]),
  ]
    .filter(([, ids]) => ids.length)
    .flatMap(([text, ids], index) => {
      const note = `${text}: ${ids.length} ${ids.length > 1 ? "detectors" : "detector"}`;
      return [index ? "; " : " ", createElement("small", { title: ids.join(", ") }, note)];
    });
  return createElement("span", {}, routeId, ...notes);
}

// `routes` are those of /v1/routes.
export function renderRoutes(routes) {
  getElement("route-section").hidden = !routes.length;
  const rows = routes.map((route) =>
    createRow(
      describeRoute(route),
      `${formatNumber(route.length_m / 1000, 1)} km`,
      ...route.travel_time_s.map((_, index) => describeHorizon(route, index)),
    ),
  );
  updateChildren(getElement("routes"), ...rows);
}
