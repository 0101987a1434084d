// The site's problems: what is wrong, where, since when, and what to do.

import { createElement, formatCommands, getElement, setText, updateChildren } from "./dom.js";
import { parseTime } from "./format.js";
import { describeFlag, explainFlag, explainProblem, PROBLEM_FLAGS } from "./terms.js";

const UTC_TIME_PATTERN = /\d{4}-\d\d-\d\dT\d\d:\d\d:\d\dZ/g;
const SEVERITY_TONES = { critical: "bad", warning: "warning", info: "neutral" };
const MAX_NAMED_DETECTORS = 3;

// site.js handles the clicks of these buttons, so equal ones need not be replaced.
export function createActionButton(action, text, data = {}) {
  const button = createElement("button", { type: "button", "data-action": action }, text);
  Object.assign(button.dataset, data);
  return button;
}

export function describeDetectors(ids, { detectors }) {
  if (ids.length > 1 && ids.length === detectors.size) return `all ${ids.length} detectors`;
  const names = ids.slice(0, MAX_NAMED_DETECTORS).map((id) => detectors.get(id)?.name || id);
  const omittedCount = ids.length - names.length;
  return names.join("; ") + (omittedCount ? ` and ${omittedCount} more` : "");
}

function describeStarts(starts, { formatDayAndClock }) {
  if (!starts.length) return null;
  const [first, latest] = [Math.min(...starts), Math.max(...starts)].map(formatDayAndClock);
  return first === latest ? `since ${first}` : `the first since ${first}, the latest since ${latest}`;
}

function describeDetectorProblem(flag, ids, view) {
  const { cause, advice, actions } = explainFlag(flag);
  const starts = ids.map((id) => parseTime(view.flaggedSince[flag]?.[id])).filter(Number.isFinite);
  return {
    title: `${describeFlag(flag)[0]}: ${describeDetectors(ids, view)}`,
    text: `${cause} ${advice}`,
    sinceText: describeStarts(starts, view.formatter),
    buttons: [
      createActionButton("show", ids.length > 1 ? `Show these ${ids.length}` : "Show", { flag }),
      ...(view.isOperator ? actions : []).map(([kind, text]) =>
        createActionButton("declare", text, { kind, flag }),
      ),
    ],
  };
}

function describeSiteProblem(problem, view) {
  const formatSentence = (text) =>
    text
      .replace(UTC_TIME_PATTERN, (time) => view.formatter.formatDayAndClock(parseTime(time)))
      .replace(/^./, (letter) => letter.toUpperCase());
  const [title, text] = explainProblem(problem).map(formatSentence);
  const canConfirm = problem.code === "wrong_scale" && problem.severity !== "info";
  const buttons =
    canConfirm && view.isOperator
      ? [createActionButton("declare", "Confirm level", { kind: "confirmed_level", flag: "*" })]
      : [];
  return { title, text, buttons };
}

function createProblemItem(problem, view) {
  const flag = PROBLEM_FLAGS[problem.code];
  const ids = view.forecast?.detector_flags[flag];
  const { title, text, sinceText, buttons } = ids
    ? describeDetectorProblem(flag, ids, view)
    : describeSiteProblem(problem, view);
  const timeText =
    sinceText ?? (problem.since && `noticed ${view.formatter.formatDayAndClock(problem.since)}`);
  return createElement(
    "li",
    { class: SEVERITY_TONES[problem.severity] },
    createElement(
      "div",
      {},
      createElement("strong", {}, ...(ids ? [title] : formatCommands(title))),
      ...(timeText ? [" ", createElement("small", {}, timeText)] : []),
      createElement("p", {}, ...formatCommands(text)),
    ),
    createElement("span", { class: "toolbar" }, ...buttons),
  );
}

// Warnings stand above the forecasts. Routine notices have a section, and a link to it at the top.
export function renderProblems(view) {
  const listItems = (isNotice) =>
    view.status.problem_details
      .filter(({ severity }) => (severity === "info") === isNotice)
      .map((problem) => createProblemItem(problem, view));
  const notices = listItems(true);
  updateChildren(getElement("problems"), ...listItems(false));
  updateChildren(getElement("notices"), ...notices);
  setText("notice-count", `${notices.length} notice${notices.length === 1 ? "" : "s"}`);
  getElement("notice-count").hidden = !notices.length;
  getElement("no-notices").hidden = notices.length > 0;
}
