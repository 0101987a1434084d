// DOM helpers. Strings only ever become text nodes, so ids and messages cannot inject markup.

export const getElement = (id) => document.getElementById(id);

export function setText(id, text) {
  if (getElement(id).textContent !== text) getElement(id).textContent = text;
}

function populateElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export const createElement = (tag, attributes, ...children) =>
  populateElement(document.createElement(tag), attributes, children);

export const createSvgElement = (tag, attributes, ...children) =>
  populateElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

export const createRow = (...cells) =>
  createElement("tr", {}, ...cells.map((cell) => createElement("td", {}, cell)));

export const createBadge = (state) =>
  createElement("span", { class: "badge", "data-state": state }, state);

export function formatNumber(value, decimalCount = 0) {
  if (!Number.isFinite(value)) return "–";
  const options = { minimumFractionDigits: decimalCount, maximumFractionDigits: decimalCount };
  return value.toLocaleString("en-US", options);
}

export function formatOrigin(date) {
  const day = date.toLocaleDateString("en-GB", { weekday: "short", day: "numeric", month: "short" });
  const options = { hour: "2-digit", minute: "2-digit", timeZoneName: "short" };
  return `Forecast origin ${day}, ${date.toLocaleTimeString("en-GB", options)}`;
}
