// The site's own state: its feed, neighbors and training.

import {
  createBadge,
  createElement,
  createRow,
  getElement,
  setText,
  updateChildren,
} from "./dom.js";
import { formatNumber } from "./format.js";
import { describeNeighbor, describeNeighborUse } from "./terms.js";

const RATE_SAMPLE_COUNT = 6;
const STALE_AGE_S = 900; // from which the site flags its detectors as stale
const PREDICTOR_LABELS = {
  served: "Served forecast",
  fallback: "Without neighbors",
  profile: "Typical value",
  persistence: "Last reading",
};

let statusSamples = [];

// Returns the end of the newest reading if the feed has stopped, 0 without any, or else null.
export function findFeedStop({ problem_details: problems, latest_reading: latest }, intervalS) {
  if (latest === null) return 0;
  return problems.some(({ code }) => code === "feed_stopped") ? latest + intervalS : null;
}

function describeFeed(status, intervalS, formatter) {
  if (status.latest_reading === null) return ["No readings yet", "warning"];
  const text = formatter.formatRecentTime(status.latest_reading + intervalS, status.origin);
  const isLate = status.origin - status.latest_reading - intervalS >= Math.max(STALE_AGE_S, 2 * intervalS);
  return findFeedStop(status, intervalS) === null
    ? [`Readings up to ${text}`, isLate ? "warning" : "good"]
    : [`No readings since ${text}`, "bad"];
}

function renderErrors(errors, formatter) {
  const rows = Object.entries(errors).map(([predictor, values]) => {
    const cells = values.map((value, index) => {
      const lowest = Math.min(...Object.values(errors).map((row) => row[index] ?? Infinity));
      const text = formatter.formatValue(value, 1);
      return value === lowest ? createElement("strong", {}, text) : text;
    });
    return createRow(PREDICTOR_LABELS[predictor], ...cells);
  });
  setText("error-unit", `Recent mean absolute error in ${formatter.unit}`);
  updateChildren(getElement("errors"), ...rows);
}

function renderTraining(status) {
  statusSamples = [...statusSamples, { ...status, receivedAtMs: performance.now() }]
    .filter((sample) => sample.incarnation === status.incarnation)
    .slice(-RATE_SAMPLE_COUNT);
  const [first, last] = [statusSamples[0], statusSamples.at(-1)];
  const rate =
    (last.peer_bytes_sent - first.peer_bytes_sent) / (last.receivedAtMs - first.receivedAtMs);
  setText("step", formatNumber(status.step));
  setText("update-count", formatNumber(status.update_count));
  setText("gradient-count", formatNumber(status.gradients_applied));
  const budget = `${status.peer_budget_bytes_per_s / 1000} KB/s`;
  setText("byte-rate", `Sent to neighbors: ${formatNumber(rate, 1)} of a budget of ${budget}.`);
}

export function renderHealth(status, site, formatter) {
  const neighbors = Object.entries(status.neighbors);
  const usedCount =
    status.mode === "local_only"
      ? 0
      : neighbors.filter(([, { state }]) => state === "fresh").length;
  updateChildren(getElement("feed"), createBadge(describeFeed(status, site.interval_s, formatter)));
  updateChildren(getElement("mode"), createBadge(describeNeighborUse(usedCount, neighbors.length)));
  updateChildren(
    getElement("neighbors"),
    ...neighbors.map(([id, neighbor]) => createRow(id, createBadge(describeNeighbor(neighbor)))),
  );
  renderErrors(status.errors, formatter);
  renderTraining(status);
}
