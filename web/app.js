// Chooses the view from the address, and handles signing in and trouble.

import { NO_ANSWER, Session, token } from "./api.js";
import { h, update } from "./dom.js";
import { count, sentence } from "./format.js";
import { showOverview } from "./overview.js";
import { showRun } from "./run.js";

const main = document.querySelector("main");
const byId = (id) => document.getElementById(id);
let current = new AbortController();

function askForToken(error) {
  current.abort();
  main.replaceChildren();
  byId("refusal").textContent = token.get() ? sentence(error.message) : "";
  token.forget();
  byId("sign-out").hidden = true;
  byId("sign-in").hidden = false;
  byId("token").focus();
}

function watchTrouble() {
  const errors = new Map();
  return (source, error) => {
    if (error?.status === 401) return askForToken(error);
    if (error) errors.set(source, error);
    // Any answer shows that the coordinator is back, and the other requests may take long to be repeated.
    else for (const [key, { status }] of errors) if (key === source || status === NO_ANSWER) errors.delete(key);
    const [first] = errors.values();
    byId("trouble").hidden = !first;
    byId("trouble").textContent = first ? sentence(first.message) + (first.passing ? " Trying again…" : "") : "";
    main.classList.toggle("stale", Boolean(first));
  };
}

function open() {
  current.abort();
  current = new AbortController();
  const session = new Session(current.signal, watchTrouble());
  session.onTrouble(null, null);
  byId("sign-in").hidden = true;
  byId("sign-out").hidden = !token.get();
  session.poll(2000, async () => {
    const { workers, scheduler, warnings } = await session.health();
    byId("health").textContent = `${count(workers, "worker")} · scheduled by ${scheduler}`;
    if (byId("warnings")) update(byId("warnings"), warnings.map((warning) => h("p.notice", sentence(warning))));
  });
  const run = location.hash.match(/^#\/runs\/(\d+)$/)?.[1];
  document.title = run ? `Run ${run} · Loomsplit` : "Loomsplit";
  main.replaceChildren(...(run ? showRun(session, run) : showOverview(session)));
}

byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  token.set(byId("token").value.trim());
  byId("token").value = "";
  open();
});
byId("sign-out").addEventListener("click", () => {
  token.forget();
  open();
});
addEventListener("hashchange", open);
open();
