// Numbers in the units that traffic engineers use, and times in the region's time zone.

const DAY_S = 86_400;
const numberFormats = new Map();

export function formatNumber(value, decimalCount = 0, signDisplay = "negative") {
  if (!Number.isFinite(value)) return "–";
  const key = `${decimalCount}${signDisplay}`;
  if (!numberFormats.has(key)) {
    const digits = { minimumFractionDigits: decimalCount, maximumFractionDigits: decimalCount };
    numberFormats.set(key, new Intl.NumberFormat("en-US", { ...digits, signDisplay }));
  }
  return numberFormats.get(key).format(value).replace("-", "−");
}

export function formatPercent(percent, decimalCount = 0) {
  return Number.isFinite(percent) ? `${formatNumber(percent, decimalCount, "exceptZero")}%` : "–";
}

export const formatProbability = (probability) =>
  Number.isFinite(probability) ? `${formatNumber(100 * probability)}%` : "–";

export const parseTime = (text) => Date.parse(text) / 1000;

export const formatIsoTime = (time) => new Date(1000 * time).toISOString();

// The first argument is the body of /v1/detectors. Times are Unix seconds. A date names its year
// unless that is the year of `getOrigin()`.
export function createFormatter({ display_unit: displayUnit, time_zone: timeZone }, getOrigin) {
  const { name: unit, factor, decimal_count: decimalCount } = displayUnit;
  const createTimeFormatter = (options, locale = "en-GB") => {
    const format = new Intl.DateTimeFormat(locale, { ...options, timeZone });
    return (time) => format.format(1000 * time);
  };
  const clock = { hour: "2-digit", minute: "2-digit" };
  const day = { weekday: "short", day: "numeric", month: "short" };
  const convertValue = (value) => (value === null || value === undefined ? null : value * factor);
  const formatIsoDate = createTimeFormatter({ dateStyle: "short" }, "sv-SE");
  const formatClock = createTimeFormatter(clock);
  const formatYear = createTimeFormatter({ year: "numeric" });
  const formatWithoutYear = createTimeFormatter({ ...day, ...clock });
  const formatWithYear = createTimeFormatter({ ...day, year: "numeric", ...clock });
  const formatDayAndClock = (time) => {
    const isCurrentYear = formatYear(time) === formatYear(getOrigin?.() || Date.now() / 1000);
    return (isCurrentYear ? formatWithoutYear : formatWithYear)(time);
  };
  const formatLocalTime = (time) => `${formatIsoDate(time)}T${formatClock(time)}`;
  const getOffset = (time) => parseTime(`${formatLocalTime(time)}Z`) - time;
  return {
    unit,
    convertValue,
    formatConverted: (value) => formatNumber(value, decimalCount),
    formatValue: (value, extraDecimalCount = 0) =>
      formatNumber(convertValue(value), decimalCount + extraDecimalCount),
    formatClock,
    formatDayAndClock,
    formatRecentTime: (time, now) =>
      (Math.abs(now - time) < DAY_S / 2 ? formatClock : formatDayAndClock)(time),
    formatPeriod: (start, end) =>
      `${formatDayAndClock(start)} to ${(formatIsoDate(start) === formatIsoDate(end) ? formatClock : formatDayAndClock)(end)}`,
    formatFullTime: createTimeFormatter({ ...day, ...clock, timeZoneName: "short" }),
    formatIsoDate,
    formatLocalTime, // as in a datetime-local input
    // Returns the times at which the clocks show `text`: none or two at a daylight-saving change.
    parseLocalTime(text) {
      const asUtc = parseTime(`${text}Z`);
      const times = [-DAY_S, DAY_S].map((shift) => asUtc - getOffset(asUtc + shift));
      return [...new Set(times)].filter((time) => time + getOffset(time) === asUtc);
    },
    getDayEnd(isoDate) {
      let time = parseTime(isoDate); // every UTC offset is a multiple of 15 minutes
      while (formatIsoDate(time) <= isoDate) time += 900;
      return time;
    },
  };
}
