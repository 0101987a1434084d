// Numbers in the units that traffic engineers use, and times in the region's time zone.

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

export const parseTime = (text) => Date.parse(text) / 1000;

// `site` is the body of /v1/detectors. Times are Unix seconds.
export function createFormatter(site) {
  const [unit, factor, decimalCount] = {
    "vehicles/interval": ["veh/h", 3600 / site.interval_s, 0],
    fraction: ["% occupancy", 100, 2],
    percent: ["% occupancy", 1, 2],
    unspecified: [`${site.target} units`, 1, site.target === "speed" ? 1 : 4],
  }[site.unit] ?? [site.unit, 1, 1];
  const createTimeFormatter = (options, locale = "en-GB") => {
    const format = new Intl.DateTimeFormat(locale, { ...options, timeZone: site.time_zone });
    return (time) => format.format(1000 * time);
  };
  const clock = { hour: "2-digit", minute: "2-digit" };
  const day = { weekday: "short", day: "numeric", month: "short" };
  const convertValue = (value) => (value === null || value === undefined ? null : value * factor);
  const formatIsoDate = createTimeFormatter({ dateStyle: "short" }, "sv-SE");
  return {
    unit,
    convertValue,
    formatConverted: (value) => formatNumber(value, decimalCount),
    formatValue: (value, extraDecimalCount = 0) =>
      formatNumber(convertValue(value), decimalCount + extraDecimalCount),
    formatClock: createTimeFormatter(clock),
    formatDayAndClock: createTimeFormatter({ ...day, ...clock }),
    formatFullTime: createTimeFormatter({ ...day, ...clock, timeZoneName: "short" }),
    formatIsoDate,
    getDayEnd(isoDate) {
      let time = parseTime(isoDate); // every UTC offset is a multiple of 15 minutes
      while (formatIsoDate(time) <= isoDate) time += 900;
      return time;
    },
  };
}
