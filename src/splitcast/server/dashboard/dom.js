// DOM helpers. Strings only ever become text nodes, so ids and messages cannot inject markup.

export const getElement = (id) => document.getElementById(id);

export function setText(id, text) {
  if (getElement(id).textContent !== text) getElement(id).textContent = text;
}

export function createElement(tag, attributes, ...children) {
  const element = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

// Returns the nodes of a message from the site, whose commands are enclosed in backticks.
export const formatCommands = (text) =>
  text.split(/`([^`]+)`/).map((part, index) => (index % 2 ? createElement("code", {}, part) : part));

export const createRow = (header, ...cells) =>
  createElement(
    "tr",
    {},
    createElement("th", { scope: "row" }, header),
    ...cells.map((cell) => createElement("td", {}, cell)),
  );

// `tone` is good, warning, bad or neutral.
export const createBadge = ([text, tone]) =>
  createElement("span", { class: `badge ${tone}` }, text);

// Leaves equal content alone, which keeps text selections and does not repeat an announcement.
export function updateChildren(element, ...children) {
  const candidate = element.cloneNode(false);
  candidate.append(...children);
  if (!candidate.isEqualNode(element)) element.replaceChildren(...candidate.childNodes);
}

export const getCssColor = (name) => getComputedStyle(document.body).getPropertyValue(`--${name}`);
