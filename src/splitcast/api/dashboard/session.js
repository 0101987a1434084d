// The token, the polling loop and the page's state. The token is kept for this browser tab only.

import { createElement, getElement, setText, updateChildren } from "./dom.js";

const REQUEST_TIMEOUT_MS = 6000;
const TOKEN_KEY = `token:${location.pathname}`; // a proxy may serve several sites from one origin

class TokenError extends Error {}
export class PermissionError extends TokenError {}

export async function sendRequest(path, method = "GET") {
  const token = sessionStorage.getItem(TOKEN_KEY);
  if (!token) throw new TokenError("");
  if (/[^ -~]/.test(token)) throw new TokenError("That is not a token: it has unusual characters.");
  const response = await fetch(path, {
    method,
    headers: { Authorization: `Bearer ${token}` },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  }).catch(() => null);
  if (response?.ok) return response;
  if (response?.status === 401) throw new TokenError("That token is wrong, expired or revoked.");
  if (response?.status === 403) throw new PermissionError("That token cannot view forecasts.");
  if (response?.status === 429) throw new Error("This token has made too many requests.");
  if (response?.status === 503) throw new Error("The site is restarting or overloaded.");
  const cause = (await response?.json().catch(() => null))?.error; // a proxy's error page is HTML
  throw new Error(cause ? `The site reports an error: ${cause}.` : "The site is not answering.");
}

export async function requestJson(path, method = "GET") {
  const response = await sendRequest(path, method);
  return response.json().catch(() => {
    throw new Error("The site is not answering."); // a truncated body, or a proxy's own page
  });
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

// Calls refreshPage periodically. While it rejects, the page is marked as out of date.
export function startPolling(refreshPage, periodMs, formatTime) {
  const loginForm = getElement("login");
  let updateTime = null;

  function showOutdated(cause) {
    const age = updateTime ? ` Last update: ${formatTime(updateTime)}.` : "";
    const title = updateTime ? "Out of date. " : "";
    updateChildren(getElement("alert"), createElement("strong", {}, title), cause + age);
    document.body.classList.add("outdated");
  }

  async function pollServer() {
    if (getPageState("token")) {
      sessionStorage.setItem(TOKEN_KEY, getPageState("token"));
      setPageState("token", null);
    }
    try {
      if (!document.hidden || !updateTime) {
        await refreshPage();
        updateTime = Date.now() / 1000;
        setText("alert", "");
        document.body.classList.remove("outdated");
      } else showOutdated("Updates pause while this page is hidden.");
    } catch (error) {
      if (error instanceof TokenError) {
        sessionStorage.removeItem(TOKEN_KEY);
        setText("alert", error.message);
        document.body.classList.remove("signed-in");
        loginForm.hidden = false;
        getElement("token").focus();
        return;
      }
      showOutdated(error.message);
    }
    setTimeout(pollServer, periodMs);
  }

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
