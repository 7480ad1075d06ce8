// Requests to the coordinator that served this page. The token goes in a header, and lasts as long as the tab.

const TOKEN_KEY = "loomsplit-token";
const PATIENCE_MS = 35_000;

export class ApiError extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

export const token = {
  get: () => sessionStorage.getItem(TOKEN_KEY),
  set: (value) => sessionStorage.setItem(TOKEN_KEY, value),
  forget: () => sessionStorage.removeItem(TOKEN_KEY),
};

async function request(method, path, signal) {
  const headers = { "Content-Type": "application/json" };
  if (token.get()) headers.Authorization = `Bearer ${token.get()}`;
  let response, body;
  try {
    signal = AbortSignal.any([signal, AbortSignal.timeout(PATIENCE_MS)]);
    response = await fetch(`v1/${path}`, { method, headers, signal, redirect: "error" });
    body = await response.json();
  } catch {
    throw new ApiError(0, "the coordinator doesn't answer");
  }
  if (!response.ok) throw new ApiError(response.status, body.error.message);
  return body;
}

/** A view's way to the API. Aborting `signal` ends its requests and its polling. */
export class Session {
  constructor(signal, onTrouble) {
    this.signal = signal;
    this.onTrouble = onTrouble;
  }

  get = (path) => request("GET", path, this.signal);
  post = (path) => request("POST", path, this.signal);

  /** Repeats `step` while the tab is in view, until it returns false or the API refuses it for good. */
  async poll(periodMs, step) {
    const pause = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
    for (let first = true; !this.signal.aborted; first = false) {
      try {
        const more = document.hidden && !first ? true : await step();
        if (this.signal.aborted) return;
        if (!document.hidden) this.onTrouble(step, null);
        if (more === false) return;
        await pause(periodMs);
      } catch (error) {
        if (this.signal.aborted) return;
        if (!(error instanceof ApiError)) throw error;
        error.passing = error.status === 0 || error.status === 429 || error.status >= 500;
        this.onTrouble(step, error);
        if (!error.passing) return;
        await pause(2000);
      }
    }
  }
}
