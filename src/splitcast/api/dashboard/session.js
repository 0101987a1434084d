// The token and the polling loop. The token is kept for this browser tab only.

import { getElement, setText } from "./dom.js";

const POLL_PERIOD_MS = 1000;
const REQUEST_TIMEOUT_MS = 4000;

class TokenError extends Error {}

export async function requestJson(path, method = "GET") {
  const token = sessionStorage.getItem("token");
  if (!token) throw new TokenError("");
  if (/[^ -~]/.test(token)) throw new TokenError("The token must consist of ASCII characters.");
  const response = await fetch(path, {
    method,
    headers: { Authorization: `Bearer ${token}` },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  }).catch(() => {
    throw new Error(`No response from ${location.host}; retrying.`);
  });
  const body = await response.json();
  if (response.ok) return body;
  throw [401, 403].includes(response.status) ? new TokenError(body.error) : new Error(body.error);
}

// Calls refreshPage periodically. It resolves to a list of problems to display.
export function startPolling(refreshPage) {
  const main = document.querySelector("main");
  const loginForm = getElement("login");

  function storeFragmentToken() {
    const token = new URLSearchParams(location.hash.slice(1).replaceAll("+", "%2B")).get("token");
    if (!token) return;
    sessionStorage.setItem("token", token);
    history.replaceState(null, "", location.pathname);
  }

  async function pollServer() {
    try {
      storeFragmentToken();
      setText("alert", (await refreshPage()).join("\n"));
      main.classList.remove("outdated");
      main.hidden = false;
      loginForm.hidden = true;
    } catch (error) {
      setText("alert", error.message);
      main.classList.add("outdated");
      if (error instanceof TokenError) {
        sessionStorage.removeItem("token");
        main.hidden = true;
        loginForm.hidden = false;
        return;
      }
    }
    setTimeout(pollServer, POLL_PERIOD_MS);
  }

  function resumePolling() {
    if (loginForm.hidden) return;
    loginForm.hidden = true;
    loginForm.reset();
    pollServer();
  }

  loginForm.addEventListener("submit", (event) => {
    event.preventDefault();
    sessionStorage.setItem("token", getElement("token").value.trim());
    resumePolling();
  });
  addEventListener("hashchange", resumePolling);
  pollServer();
}
