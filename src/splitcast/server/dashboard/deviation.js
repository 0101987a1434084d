// How far each detector's forecast is from its typical value, and whether it is closed or congested.

import { parseTime } from "./format.js";
import { isLastingFlag } from "./terms.js";

const UNUSUAL_RATIO = 0.2;
const NOTABLE_CONGESTION = 0.2;
const LIKELY_CONGESTION = 0.5;
const DAY_S = 86_400;
const MIN_FLOW_PER_HOUR = 180;

function computeMedian(values) {
  const sorted = Float64Array.from(values.filter(Number.isFinite)).sort();
  return sorted[sorted.length >> 1] ?? 0;
}

// The annotations of the next day by detector id, from a list that is ordered by start.
function groupAnnotations(annotations, origin) {
  const groups = new Map();
  const isCurrent = ({ kind, start, end }) =>
    kind !== "confirmed_level" && (end ?? Infinity) > origin && start < origin + DAY_S;
  for (const item of annotations.filter(isCurrent))
    for (const id of item.detectors) groups.set(id, [...(groups.get(id) ?? []), item]);
  return groups;
}

export const isClosureDetected = (flags) =>
  flags.includes(flags.includes("planned") ? "undeclared" : "closed");

// `value` and `upper` are those of one horizon. Inside a declared closure both are 0, or null for a
// speed, whereas a quiet road has an interval. Any other closure lasts until traffic returns.
export function isClosedAt(value, upper, flags) {
  if (isClosureDetected(flags)) return true;
  if (!flags.includes("planned")) return false;
  return value === null ? !flags.includes("no_readings") : value === 0 && upper === 0;
}

// Returns a Map by detector id. `ratio` is relative to the typical value, or to a floor where that
// is small, so that one more car on an empty road does not rank first. `level` is closed,
// congested, at_risk, below, above, normal or unknown.
export function computeDeviations(forecast, horizonIndex, allAnnotations = []) {
  const getValue = (field, id) => forecast[field]?.[id]?.[horizonIndex] ?? null;
  const ids = Object.keys(forecast.forecasts);
  const isFlow = forecast.unit === "vehicles/interval";
  const floor = Math.max(
    computeMedian(ids.map((id) => getValue("typical", id))) / 4,
    isFlow ? (MIN_FLOW_PER_HOUR * forecast.interval_s) / 3600 : Number.EPSILON,
  );
  const origin = parseTime(forecast.origin);
  const annotations = groupAnnotations(allAnnotations, origin);
  const flags = new Map(ids.map((id) => [id, []]));
  for (const [flag, flaggedIds] of Object.entries(forecast.detector_flags ?? {}))
    if (isLastingFlag(flag)) for (const id of flaggedIds) flags.get(id).push(flag);
  return new Map(
    ids.map((id) => {
      const fields = ["forecasts", "typical", "speed", "congestion"];
      const [value, typical, speed, risk] = fields.map((field) => getValue(field, id));
      const congestion = risk && Math.round(100 * risk) / 100; // as displayed
      const ratio =
        value === null || typical === null ? null : (value - typical) / Math.max(typical, floor);
      const notes = { flags: flags.get(id), annotations: annotations.get(id) ?? [] };
      let direction = ratio === null ? "unknown" : "normal";
      if (Math.abs(ratio) >= UNUSUAL_RATIO) direction = ratio < 0 ? "below" : "above";
      let level = congestion >= NOTABLE_CONGESTION ? "at_risk" : direction;
      if (congestion >= LIKELY_CONGESTION) level = "congested";
      if (isClosedAt(value, getValue("upper", id), notes.flags)) level = direction = "closed";
      notes.isClosureDeclared = notes.annotations.some(
        ({ kind, start }) => kind === "closure" && start < origin + forecast.interval_s,
      );
      const isRelative = typical >= floor;
      const values = { value, typical, speed, congestion, ratio, isRelative };
      return [id, { ...values, direction, level, ...notes }];
    }),
  );
}

export const isUnusual = ({ level }) => level !== "normal" && level !== "unknown";

// Roads at risk of congestion rank first, then closed and unusual ones, then all others by risk.
export function compareDeviations(first, second) {
  const listKeys = (deviation) => {
    const { level, congestion, ratio } = deviation;
    const risk = level === "closed" ? 0 : (congestion ?? 0);
    const magnitude = level === "closed" ? 1 : ratio === null ? -1 : Math.abs(ratio);
    return [
      risk >= NOTABLE_CONGESTION ? risk : 0,
      isUnusual(deviation) * magnitude,
      risk,
      magnitude,
    ];
  };
  const firstKeys = listKeys(first);
  return listKeys(second).reduce((order, key, index) => order || key - firstKeys[index], 0);
}
