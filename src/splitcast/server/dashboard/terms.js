// The API's codes in the operator's terms, mostly as [text, tone].

const CONFIRM = ["confirmed_level", "Confirm level"];
const CLOSURE = ["closure", "Declare closure"];
const EVENT = ["event", "Declare event"];

// flag: [text, tone, cause, advice, the annotations that can answer it]
const FLAGS = {
  stale: [
    "No recent readings",
    "warning",
    "No usable reading has arrived for over 15 minutes, so the forecast is an estimate without readings.",
    "Check the detector and its feed. Late readings are still accepted.",
  ],
  no_readings: [
    "No readings",
    "warning",
    "This detector has no usable reading, so there is no forecast.",
    "Check that the feed uses this detector's id, or import its history.",
  ],
  stuck: [
    "Stuck detector",
    "warning",
    "The readings repeat one value, or are zero while nearby detectors count traffic. They are ignored.",
    "Have the detector checked, or declare a closure if the road is closed.",
    [CLOSURE],
  ],
  implausible: [
    "Implausible readings",
    "warning",
    "The readings are far from anything measured before, so they are ignored.",
    "Check the feed's unit. If they are right, confirm the level if it will last, or declare an event.",
    [CONFIRM, EVENT],
  ],
  undecided: [
    "Unusual readings, cause unknown",
    "warning",
    "The readings changed suddenly, differ from those of similar detectors, or were outside their usual range within the last day. That may be traffic or a fault.",
    "Check the road and the feed. If it is real, declare it, or confirm the level if it will last.",
    [CLOSURE, EVENT, CONFIRM],
  ],
  undecided_and_stale: [
    "Uncertain estimate",
    "warning",
    "The last readings or the neighbors suggest unusual traffic, and no current reading confirms it.",
    "Use the interval, and check the feed.",
  ],
  disrupted: [
    "Traffic disrupted",
    "bad",
    "Traffic has changed suddenly. Forecasts follow it, and typical values do not learn from it.",
    "Nothing is needed if it will pass. Confirm the level if it will last.",
    [CONFIRM],
  ],
  closed: [
    "Road closed",
    "bad",
    "A closure is declared, or traffic has stopped here and at the detectors next to it.",
    "If you know when it will reopen, declare the closure, so that forecasts include its end.",
    [CLOSURE],
  ],
  planned: [
    "Closure or event planned",
    "neutral",
    "A declared closure or event overlaps the next hour.",
    "The operator token shows its period and note.",
  ],
  undeclared: [
    "Closure not declared",
    "neutral",
    "Traffic has stopped, but the declaration is of an event or of a later closure.",
    "The road is forecast as closed until traffic returns.",
  ],
  warming_up: [
    "Little history",
    "neutral",
    "There are under 1.5 days of readings, so forecasts are less accurate.",
    "Wait, or import earlier readings.",
  ],
};

// The flag that lists the detectors of a problem.
export const PROBLEM_FLAGS = {
  detectors_stuck: "stuck",
  detectors_implausible: "implausible",
  detectors_undecided: "undecided",
  detectors_silent: "stale",
  traffic_disrupted: "disrupted",
};

// In place of the site's remedy, where that is written for its administrator.
const PROBLEM_ADVICE = {
  wrong_scale:
    "Forecasts ignore those readings. Check the feed's unit and period. Send wrong readings again, and confirm the level if they are right.",
  history_loading: "Nothing is needed. The remaining detectors get forecasts within a few minutes.",
  readings_masked:
    "Forecasts ignore those readings, and each detector's chart shades them. Nothing is needed unless a detector stays flagged.",
  rows_rejected:
    "Those rows are not stored. The site's reply to the feed names each one. Correct the feed or the detector list, and send them again.",
  sharing_restricted: "Without vehicle counts, this site shares less with its neighbors.",
  peer_budget_saturated:
    "Forecasts are not affected, but the site learns more slowly from its neighbors. Raise peer_budget_bytes_per_s in site.toml if the link allows it.",
};

export const ANNOTATION_KINDS = {
  closure: {
    label: "Closed",
    effect:
      "During the period, the road is forecast as closed. Typical values do not learn from it.",
  },
  event: {
    label: "Event",
    effect:
      "During the period, forecasts follow unusual readings. Typical values do not learn from them.",
  },
  confirmed_level: {
    label: "New level",
    effect:
      "The readings are right, so their flag ends. Typical values adapt to them gradually. Leave the start empty to begin where they changed.",
  },
  unknown_period: {
    label: "Readings ignored",
    effect:
      "The feed's spacing contradicts the interval, and it states no period. Forecasts do not use these readings. A post with source_interval ends this.",
  },
};

const SUSPECT_CAUSES = {
  spike: "a spike",
  excess: "far above any earlier flow",
  wrong_scale: "probably in a wrong unit",
  stuck: "one repeated value",
  dead: "zero while nearby detectors count traffic",
  improbable: "unlike its earlier days and the similar detectors",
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

// A large site's detectors are provisional for a few seconds after each of their readings.
export const isLastingFlag = (flag) => flag !== "provisional";

export const isWithoutReadings = (flag) =>
  ["stale", "no_readings", "stuck", "implausible"].includes(flag);

export const isSuspect = (flag) => isWithoutReadings(flag) || flag === "undecided";

export const hasUnusualReadings = (flag) => ["undecided", "disrupted"].includes(flag);

export function explainFlag(flag) {
  const [, , cause = "", advice = "", actions = []] = describeFlag(flag);
  return { cause, advice, actions };
}

// Returns [message, advice], with the codes that a message counts, as in "3 as stuck", spelled out.
export function explainProblem({ code, message, remedy }) {
  const spellCause = (_, count, cause) =>
    `${count} (${SUSPECT_CAUSES[cause] ?? cause.replaceAll("_", " ")})`;
  const text = message.replace(/(\d) as (\w+)/g, spellCause).replace("are masked", "are ignored");
  return [text, PROBLEM_ADVICE[code] ?? remedy];
}

export const describeSuspectCause = (cause) =>
  `Readings ignored: ${SUSPECT_CAUSES[cause] ?? cause}`;

export const describeSuspectReason = (reason) =>
  reason === "improbable" ? "Unusual readings" : describeFlag(reason)[0];

export const describeNeighbor = ({ connection, state }) =>
  describeCode(NEIGHBOR_STATES, connection === "connected" ? state : connection);

export function describeNeighborUse(usedCount, neighborCount) {
  if (!neighborCount) return ["No neighbors", "neutral"];
  const text = `${usedCount} of ${neighborCount} neighbor${neighborCount > 1 ? "s" : ""}`;
  return [text, usedCount === neighborCount ? "good" : "warning"];
}
