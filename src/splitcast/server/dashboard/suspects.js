// The detectors that are probably wrong, in the order of /v1/detectors.

import { createElement, createRow, getElement, setText, updateChildren } from "./dom.js";
import { parseTime } from "./format.js";
import { createActionButton } from "./problems.js";
import { describeSuspectReason } from "./terms.js";

const MAX_ROW_COUNT = 20;

const formatProbability = (probability) =>
  probability < 1 ? `${Math.round(100 * probability)}%` : "over 99%";

export function renderSuspects(suspects, { detectors, formatter }) {
  const rows = suspects.slice(0, MAX_ROW_COUNT).map(({ detector_id: id, reason, probability, since }) =>
    createRow(
      createActionButton("select", detectors.get(id)?.name || id, { id }),
      describeSuspectReason(reason),
      formatProbability(probability),
      createElement("time", { datetime: since }, formatter.formatDayAndClock(parseTime(since))),
    ),
  );
  updateChildren(getElement("suspects"), ...rows);
  const omittedCount = suspects.length - rows.length;
  setText("suspect-omission", omittedCount ? `${omittedCount} more are listed in /v1/detectors.` : "");
  getElement("suspect-section").hidden = !suspects.length;
}
