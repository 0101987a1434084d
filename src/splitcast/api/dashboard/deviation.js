// How far each detector's forecast is from its typical value.

const UNUSUAL_RATIO = 0.2;
const MIN_FLOW_PER_HOUR = 180;

function computeMedian(values) {
  const sorted = Float64Array.from(values.filter(Number.isFinite)).sort();
  return sorted[sorted.length >> 1] ?? 0;
}

// Returns a Map by detector id. `ratio` is relative to the typical value, or to a floor where that
// is small, so that one more car on an empty road does not rank first. `level` is below, above,
// normal or unknown.
export function computeDeviations(forecast, horizonIndex) {
  const getValue = (field, id) => forecast[field]?.[id]?.[horizonIndex] ?? null;
  const ids = Object.keys(forecast.forecasts);
  const isFlow = forecast.unit === "vehicles/interval";
  const floor = Math.max(
    computeMedian(ids.map((id) => getValue("typical", id))) / 4,
    isFlow ? (MIN_FLOW_PER_HOUR * forecast.interval_s) / 3600 : Number.EPSILON,
  );
  const deviations = new Map();
  for (const id of ids) {
    const fields = ["forecasts", "typical", "speed"];
    const [value, typical, speed] = fields.map((field) => getValue(field, id));
    const ratio =
      value === null || typical === null ? null : (value - typical) / Math.max(typical, floor);
    let level = ratio === null ? "unknown" : "normal";
    if (Math.abs(ratio) >= UNUSUAL_RATIO) level = ratio < 0 ? "below" : "above";
    const isRelative = typical >= floor;
    deviations.set(id, {
      value,
      typical,
      speed,
      ratio,
      isRelative,
      level,
      flags: [],
    });
  }
  for (const [flag, flaggedIds] of Object.entries(forecast.detector_flags ?? {})) {
    for (const id of flaggedIds) deviations.get(id).flags.push(flag);
  }
  for (const id of forecast.detector_flags?.closed ?? []) {
    const deviation = deviations.get(id);
    if (deviation.value === null) Object.assign(deviation, { ratio: -1, level: "below" });
  }
  return deviations;
}

export const isUnusual = ({ level }) => level === "below" || level === "above";

export function compareDeviations(first, second) {
  const getMagnitude = ({ ratio }) => (ratio === null ? -1 : Math.abs(ratio));
  return getMagnitude(second) - getMagnitude(first);
}
