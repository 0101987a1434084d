// The API's codes in the operator's terms, as [text, tone].

const FLAGS = {
  stale: ["No recent readings", "warning"],
  no_readings: ["No readings", "warning"],
  stuck: ["Stuck detector", "warning"],
  implausible: ["Implausible readings", "warning"],
  undecided: ["Sudden change: traffic or a fault", "warning"],
  disrupted: ["Traffic disrupted", "bad"],
  closed: ["Road closed", "bad"],
  planned: ["Planned event", "neutral"],
  warming_up: ["Little history", "neutral"],
};

const SUSPECT_CAUSES = {
  spike: "a spike",
  excess: "far above any earlier flow",
  wrong_scale: "probably in a wrong unit",
  stuck: "one repeated value",
  dead: "zero while nearby detectors count traffic",
};

const NEIGHBOR_STATES = {
  fresh: ["In use", "good"],
  silent: ["Not heard from yet", "warning"],
  recovering: ["Restarting", "warning"],
  stale: ["Delayed, not in use", "warning"],
  flapping: ["Unsteady, not in use", "warning"],
  clock_ignored: ["Its clock is erratic", "bad"],
  wall_clock_skew: ["Its clock differs from ours", "bad"],
  unreachable: ["Not reachable", "bad"],
  certificate_rejected: ["Certificate not accepted", "bad"],
  manifest_mismatch: ["Has other region settings", "bad"],
  layout_mismatch: ["Has another detector list", "bad"],
  version_mismatch: ["Runs an incompatible version", "bad"],
  outdated_epoch: ["Runs an outdated replica", "bad"],
  duplicate_identity: ["Runs twice", "bad"],
  not_approved: ["Not approved, or blocked", "neutral"],
};

const describeCode = (terms, code) => terms[code] ?? [code.replaceAll("_", " "), "warning"];

export const describeFlag = (flag) => describeCode(FLAGS, flag);

export const describeSuspectCause = (cause) =>
  `Readings ignored: ${SUSPECT_CAUSES[cause] ?? cause}`;

export const describeNeighbor = ({ connection, state }) =>
  describeCode(NEIGHBOR_STATES, connection === "connected" ? state : connection);

export function describeNeighborUse(usedCount, neighborCount) {
  if (!neighborCount) return ["No neighbors", "neutral"];
  const text = `${usedCount} of ${neighborCount} neighbor${neighborCount > 1 ? "s" : ""}`;
  return [text, usedCount === neighborCount ? "good" : "warning"];
}
