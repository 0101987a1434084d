// The token, the polling loop and the page's state. The token is kept for this browser tab only.

import { createElement, formatCommands, getElement, setText, updateChildren } from "./dom.js";

const REQUEST_TIMEOUT_MS = 6000;
const HIDDEN_TEXT = "Updates pause while this page is hidden.";
const TOKEN_KEY = `token:${location.pathname}`; // a proxy may serve several sites from one origin

// The request was refused. After any other error, a change may still take effect.
export class RefusalError extends Error {}
class TokenError extends RefusalError {}
export class PermissionError extends TokenError {}

let clockOffsetMs = 0; // the site's clock minus the browser's

// In whole Unix seconds.
export const getSiteTime = () => Math.floor((Date.now() + clockOffsetMs) / 1000);

async function sendRequest(path, method = "GET", body = undefined) {
  const token = sessionStorage.getItem(TOKEN_KEY);
  if (!token) throw new TokenError("");
  if (/[^ -~]/.test(token)) throw new TokenError("That is not a token: it has unusual characters.");
  const response = await fetch(path, {
    method,
    body: JSON.stringify(body),
    headers: { Authorization: `Bearer ${token}` },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  }).catch(() => null);
  if (response?.ok) {
    clockOffsetMs = Date.parse(response.headers.get("Date")) - Date.now() || 0;
    return response;
  }
  if (response?.status === 401) throw new TokenError("That token is wrong, expired or revoked.");
  if (response?.status === 403) throw new PermissionError("That token cannot view forecasts.");
  if (response?.status === 429) throw new RefusalError("This token has made too many requests.");
  const cause = (await response?.json().catch(() => null))?.error; // a proxy's error page is HTML
  if (!cause) throw new Error("The site is not answering.");
  if (response.status === 503) throw new Error(`The site is unavailable: ${cause}.`);
  throw new (response.status < 500 ? RefusalError : Error)(`The site reports an error: ${cause}.`);
}

export async function requestJson(path, method = "GET", body = undefined) {
  const response = await sendRequest(path, method, body);
  return response.json().catch(() => {
    throw new Error("The site is not answering."); // a truncated body, or a proxy's own page
  });
}

// `prefix` precedes the content, as the byte order mark that spreadsheets need to read UTF-8.
export async function downloadFile(path, fileName, prefix = "") {
  const content = await (await sendRequest(path)).blob();
  const href = URL.createObjectURL(new Blob([prefix, content], { type: content.type }));
  createElement("a", { href, download: fileName }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}

// The selection is in the URL's fragment, so that a reload or a bookmark keeps it.
const readFragment = () => new URLSearchParams(location.hash.slice(1).replaceAll("+", "%2B"));

export const getPageState = (name) => readFragment().get(name);

export function setPageState(name, value) {
  const fragment = readFragment();
  if (value) fragment.set(name, value);
  else fragment.delete(name);
  const text = fragment.toString().replaceAll("+", "%20");
  history.replaceState(null, "", location.pathname + location.search + (text && `#${text}`));
}

// Calls refreshPage periodically. It resolves to the time of the data that it shows, as text.
// While it rejects, the page is marked as out of date.
export function startPolling(refreshPage, periodMs) {
  const loginForm = getElement("login");
  let dataTime = null;
  let timer = null; // null while a poll runs

  function showOutdated(cause) {
    const age = dataTime ? ` This page shows ${dataTime}.` : "";
    const title = createElement("strong", {}, dataTime === null ? "" : "Out of date. ");
    updateChildren(getElement("alert"), title, ...formatCommands(cause + age));
    document.body.classList.add("outdated");
  }

  async function pollServer() {
    timer = null;
    if (getPageState("token")) {
      sessionStorage.setItem(TOKEN_KEY, getPageState("token"));
      setPageState("token", null);
    }
    try {
      if (!document.hidden || dataTime === null) {
        dataTime = await refreshPage();
        setText("alert", "");
        document.body.classList.remove("outdated");
      }
      if (document.hidden) showOutdated(HIDDEN_TEXT);
    } catch (error) {
      if (error instanceof TokenError) {
        sessionStorage.removeItem(TOKEN_KEY);
        setText("alert", error.message);
        document.body.classList.remove("signed-in");
        document.querySelector("dialog[open]")?.close(); // it would block the sign-in
        loginForm.hidden = false;
        getElement("token").focus();
        return;
      }
      showOutdated(error.message);
    }
    timer = setTimeout(pollServer, periodMs);
  }

  // A browser delays or freezes the timers of a hidden page, so neither change waits for one.
  document.addEventListener("visibilitychange", () => {
    if (!loginForm.hidden) return;
    if (document.hidden) showOutdated(HIDDEN_TEXT);
    else if (timer !== null) {
      clearTimeout(timer);
      pollServer();
    }
  });

  // A reload discards whatever the previous token could see.
  loginForm.addEventListener("submit", (event) => {
    event.preventDefault();
    sessionStorage.setItem(TOKEN_KEY, getElement("token").value.trim());
    location.reload();
  });
  getElement("sign-out").addEventListener("click", () => {
    sessionStorage.removeItem(TOKEN_KEY);
    location.reload();
  });
  addEventListener("hashchange", () => location.reload());
  pollServer();
}
