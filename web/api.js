// Requests to the coordinator that served this page. The token goes in a header, and lasts as long as the tab.

const TOKEN_KEY = "loomsplit-token";
const PATIENCE_MS = 35_000;
/** A coordinator that is at work answers for its health within 2 s. */
const HEALTH_PATIENCE_MS = 4000;
export const NO_ANSWER = 0;
const STALE_LEASE = 412;
const MOST_LEASES = 8;

export class ApiError extends Error {
  constructor(status, message, lease) {
    super(message);
    this.status = status;
    this.lease = lease;
  }
}

export const token = {
  get: () => sessionStorage.getItem(TOKEN_KEY),
  set: (value) => sessionStorage.setItem(TOKEN_KEY, value),
  forget: () => sessionStorage.removeItem(TOKEN_KEY),
};

/** `patienceMs` may be null, for a download of any length. */
async function request(method, path, signal, { headers: extra, patienceMs = PATIENCE_MS, asBlob = false } = {}) {
  const headers = { "Content-Type": "application/json", ...extra };
  if (token.get()) headers.Authorization = `Bearer ${token.get()}`;
  if (patienceMs) signal = AbortSignal.any([signal, AbortSignal.timeout(patienceMs)]);
  let response, body;
  try {
    response = await fetch(`v1/${path}`, { method, headers, signal, redirect: "error" });
    body = await (asBlob && response.ok ? response.blob() : response.json());
  } catch {
    throw new ApiError(NO_ANSWER, "the coordinator doesn't answer");
  }
  if (!response.ok) throw new ApiError(response.status, body.error.message, response.headers.get("Loomsplit-Lease"));
  return body;
}

const givenUp = new Set();

/** It first voids the changes that were given up, and so shows whether they have happened. */
async function read(path, signal) {
  const changes = [...givenUp];
  if (changes.length > 0) await request("DELETE", "lease", signal);
  for (const each of changes) givenUp.delete(each);
  return request("GET", path, signal);
}

const askBeforeLeaving = (event) => event.preventDefault();
let changesUnderWay = 0;

/** A confirmed change outlives its view, and the browser asks before it leaves the page meanwhile. */
async function change(path) {
  if (changesUnderWay++ === 0) addEventListener("beforeunload", askBeforeLeaving);
  try {
    return await changeUnderLease(path, new AbortController().signal);
  } finally {
    if (--changesUnderWay === 0) removeEventListener("beforeunload", askBeforeLeaving);
  }
}

/** Each change takes a new lease, which voids any earlier change that is still on its way. */
async function changeUnderLease(path, signal) {
  const headers = {
    "Loomsplit-Request": crypto.getRandomValues(new Uint32Array(4)).join("-"),
    "Loomsplit-Lease": (await request("GET", "lease", signal)).lease,
  };
  for (let tries = 1; ; ++tries) {
    try {
      return await request("POST", path, signal, { headers });
    } catch (error) {
      if (error.status === NO_ANSWER || error.status >= 500) givenUp.add(headers);
      if (error.status !== STALE_LEASE || tries === MOST_LEASES) throw error;
      headers["Loomsplit-Lease"] = error.lease;
    }
  }
}

/** A view's way to the API. Aborting `signal` ends its requests and its polling. */
export class Session {
  constructor(signal, onTrouble) {
    this.signal = signal;
    this.onTrouble = onTrouble;
  }

  #failing = new Set();
  #recoveries = [];

  /** Calls it whenever all polls get their answers again, after some got none. */
  onRecovery = (action) => this.#recoveries.push(action);
  get = (path) => read(path, this.signal);
  post = change;
  download = (path) => request("GET", path, this.signal, { patienceMs: null, asBlob: true });
  health = () => request("GET", "health", this.signal, { patienceMs: HEALTH_PATIENCE_MS });

  /** Repeats `step` while the tab is in view, until it returns false or the API refuses it for good. */
  async poll(periodMs, step) {
    const pause = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
    for (let first = true; !this.signal.aborted; first = false) {
      try {
        const more = document.hidden && !first ? true : await step();
        if (this.signal.aborted) return;
        if (!document.hidden) this.onTrouble(step, null);
        if (!document.hidden && this.#failing.delete(step) && !this.#failing.size) this.#recoveries.forEach((action) => action());
        if (more === false) return;
        await pause(periodMs);
      } catch (error) {
        if (this.signal.aborted) return;
        if (!(error instanceof ApiError)) throw error;
        error.passing = error.status === NO_ANSWER || error.status === 429 || error.status >= 500;
        this.onTrouble(step, error);
        if (!error.passing) return;
        this.#failing.add(step);
        await pause(2000);
      }
    }
  }
}
