// A line chart of [Unix seconds, value] points, in the browser's time zone.

import { createSvgElement } from "./dom.js";

const MARGIN = { left: 44, right: 20, top: 22, bottom: 24 };
const MIN_TICK_SPACING_PX = 80;
const TIME_STEPS_S = [5, 15, 30, 60, 180, 360, 720].map((minutes) => 60 * minutes);

function chooseValueStep(maximum) {
  const magnitude = 10 ** Math.floor(Math.log10(maximum / 6));
  return magnitude * [1, 2, 5, 10].find((factor) => factor * magnitude >= maximum / 6);
}

const createLabel = (x, y, anchor, text) =>
  createSvgElement("text", { x, y, "text-anchor": anchor }, text);

// `lines` maps a CSS class to its points. A line breaks where points are over maxGapS apart.
export function drawChart(svg, lines, origin, maxGapS) {
  const { width, height } = svg.getBoundingClientRect();
  const points = Object.values(lines).flat();
  svg.replaceChildren();
  if (!width || !points.length) {
    svg.append(createLabel("50%", "50%", "middle", "No forecasts yet"));
    return;
  }
  const { left, top } = MARGIN;
  const [right, bottom] = [width - MARGIN.right, height - MARGIN.bottom];
  const times = points.map(([time]) => time);
  const [start, end] = [Math.min(origin - 600, ...times), Math.max(origin, ...times)];
  const maximum = Math.max(...points.map(([, value]) => value)) || 1;
  const valueStep = chooseValueStep(maximum);
  const tickCount = Math.ceil(maximum / valueStep);
  const scaleTime = (time) => left + ((right - left) * (time - start)) / (end - start);
  const scaleValue = (value) => bottom - ((bottom - top) * value) / (tickCount * valueStep);

  for (let index = 0; index <= tickCount; index++) {
    const y = scaleValue(index * valueStep);
    svg.append(
      createSvgElement("line", { class: "grid", x1: left, x2: right, y1: y, y2: y }),
      createLabel(left - 8, y + 4, "end", Number((index * valueStep).toPrecision(6))),
    );
  }
  const minTimeStep = ((end - start) * MIN_TICK_SPACING_PX) / width;
  const timeStep = TIME_STEPS_S.find((step) => step >= minTimeStep) ?? minTimeStep;
  for (let time = Math.ceil(start / timeStep) * timeStep; time <= end; time += timeStep) {
    const text = new Date(1000 * time).toLocaleTimeString("en-GB", { timeStyle: "short" });
    svg.append(createLabel(scaleTime(time), height - 4, "middle", text));
  }
  const originX = scaleTime(origin);
  svg.append(
    createSvgElement("rect", { x: originX, y: top, width: right - originX, height: bottom - top }),
    createLabel(originX, top - 8, "middle", "origin"),
  );
  for (const [name, line] of Object.entries(lines)) {
    const commands = line.map(([time, value], index) => {
      const position = `${scaleTime(time)},${scaleValue(value)}`;
      return index && time - line[index - 1][0] <= maxGapS ? `L${position}` : `M${position}h0`;
    });
    svg.append(createSvgElement("path", { class: name, d: commands.join("") }));
    for (const [time, value] of line.slice(-1)) {
      const center = { cx: scaleTime(time), cy: scaleValue(value) };
      svg.append(createSvgElement("circle", { class: name, r: 3.5, ...center }));
    }
  }
}
