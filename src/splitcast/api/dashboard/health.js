// The site's own state: its feed, problems, neighbors and training.

import {
  createBadge,
  createElement,
  createRow,
  getElement,
  setText,
  updateChildren,
} from "./dom.js";
import { formatNumber, parseTime } from "./format.js";
import { describeNeighbor, describeNeighborUse } from "./terms.js";

const MAX_FEED_DELAY_S = 180;
const UTC_TIME_PATTERN = /\d{4}-\d\d-\d\dT\d\d:\d\d:\d\dZ/g;
const RATE_SAMPLE_COUNT = 6;
const SEVERITY_TONES = { critical: "bad", warning: "warning", info: "neutral" };
const PREDICTOR_LABELS = {
  served: "Served forecast",
  fallback: "Without neighbors",
  profile: "Typical value",
  persistence: "Last reading",
};

let statusSamples = [];

function describeFeed({ origin, latest_reading: latestReading }, intervalS, formatter) {
  if (latestReading === null) return ["No readings yet", "warning"];
  const end = latestReading + intervalS;
  const text = (origin - end < 12 * 3600 ? formatter.formatClock : formatter.formatDayAndClock)(
    end,
  );
  const isLate = origin - end >= Math.max(MAX_FEED_DELAY_S, 2 * intervalS);
  return isLate ? [`No readings since ${text}`, "bad"] : [`Readings up to ${text}`, "good"];
}

function createProblemItem({ severity, message, remedy }, formatter) {
  const formatSentence = (text) =>
    text
      .replace(UTC_TIME_PATTERN, (time) => formatter.formatDayAndClock(parseTime(time)))
      .replace(/^./, (letter) => letter.toUpperCase())
      .replaceAll("`", "");
  const title = createElement("strong", {}, formatSentence(message));
  const advice = createElement("span", {}, formatSentence(remedy));
  return createElement("li", { class: SEVERITY_TONES[severity] }, title, " ", advice);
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
  setText("byte-rate", `${formatNumber(rate, 1)} of ${status.peer_budget_bytes_per_s / 1000} KB/s`);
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
    getElement("problems"),
    ...status.problem_details
      .filter(({ severity }) => severity !== "info")
      .map((problem) => createProblemItem(problem, formatter)),
  );
  updateChildren(
    getElement("neighbors"),
    ...neighbors.map(([id, neighbor]) => createRow(id, createBadge(describeNeighbor(neighbor)))),
  );
  renderErrors(status.errors, formatter);
  renderTraining(status);
}
