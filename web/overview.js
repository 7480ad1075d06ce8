// The first view: the queue, the runs and the workers.

import { card, empty, h, stat, table, update } from "./dom.js";
import { bytes, count, sentence, whole } from "./format.js";
import { runLink, runsCard } from "./run_list.js";

const MOST_LISTED = 1000;
const MOST_TILES = 1024;
const WORKER_STATES = ["busy", "idle", "avoided", "draining", "drained", "lost"];

function queueTable({ runs, total }) {
  if (!total) return empty("No run is waiting.");
  const rows = runs.map((run) => [run.queue.place, runLink(run), run.user, run.priority, sentence(run.queue.reason)]);
  return [
    table(["Place", "Run", "User", "Priority", "Why it waits"], rows),
    total > runs.length && empty(`And ${whole(total - runs.length)} more behind these.`),
  ];
}

function stateCounts(workers) {
  const inState = Map.groupBy(workers, (worker) => worker.state);
  const key = (state) => inState.has(state) && h("span", h(`i.tile.${state}`), `${whole(inState.get(state).length)} ${state}`);
  return h("div.legend", WORKER_STATES.map(key));
}

function machine(host, workers, hasTiles) {
  const { rack } = workers[0];
  const total = (field) => bytes(workers.reduce((sum, worker) => sum + worker[field], 0));
  const tile = ({ id, state, runs, planned_bytes: planned, memory_bytes: memory }) => {
    const title = `${id}: ${state}, ${count(runs, "run")}, ${bytes(planned)} of ${bytes(memory)} planned`;
    return h(`i.tile.${state}`, { title, role: "img", "aria-label": title });
  };
  const memory = h("span.muted", `${total("planned_bytes")} of ${total("memory_bytes")} planned`);
  const name = h("strong", rack ? `${host} in ${rack}` : host);
  return h("div.machine", h("div.spread", name, memory), hasTiles ? h("div.tiles", workers.map(tile)) : stateCounts(workers));
}

function workerTiles(workers) {
  if (!workers.length) return empty("No worker has joined.");
  return [
    stateCounts(workers),
    [...Map.groupBy(workers, (worker) => worker.host)].map(([host, members]) => machine(host, members, workers.length <= MOST_TILES)),
  ];
}

/** Those with the most workers come first. */
function userTable(running, waiting) {
  const users = new Map([...running, ...waiting].map(({ user }) => [user, { running: 0, workers: 0, waiting: 0 }]));
  for (const run of running) {
    users.get(run.user).running += 1;
    users.get(run.user).workers += run.workers;
  }
  for (const run of waiting) users.get(run.user).waiting += 1;
  if (!users.size) return empty("Nobody has a run.");
  const row = ([user, own]) => [h("a", { href: `#/?${new URLSearchParams({ user })}` }, user), ...Object.values(own).map(whole)];
  return table(["User", "Running", "Their workers", "Waiting"], [...users].sort((a, b) => b[1].workers - a[1].workers).map(row));
}

export function showOverview(session) {
  const [stats, queueBody, usersBody, workersBody] = [h("div.stats"), h("div"), h("div"), h("div.scroll")];
  session.poll(1000, async () => {
    const paths = ["queue", "workers", ...["running", "queued"].map((state) => `runs?state=${state}&limit=${MOST_LISTED}`)];
    const [queue, { workers }, begun, queued] = await Promise.all(paths.map(session.get));
    const [running, aside] = [false, true].map((isAside) => begun.runs.filter((run) => run.set_aside === isAside));
    const connected = workers.filter((worker) => worker.state !== "lost");
    update(
      stats,
      stat("Running", whole(running.length) + (begun.next ? "+" : "")),
      stat("Waiting", whole(queue.total)),
      stat("Busy workers", `${whole(connected.filter((worker) => worker.runs).length)} of ${whole(connected.length)}`),
      stat("Machines", whole(new Set(connected.map((worker) => worker.host)).size)),
    );
    update(queueBody, queueTable(queue));
    const partial = (begun.next || queued.next) && empty(`These are the latest ${whole(MOST_LISTED)} runs of each state.`);
    update(usersBody, userTable(running, [...aside, ...queued.runs]), partial);
    const shown = (worker) => (worker.avoided && ["idle", "busy"].includes(worker.state) ? { ...worker, state: "avoided" } : worker);
    update(workersBody, workerTiles(workers.map(shown)));
  });
  const waits = h("div.column", card("queue", "Queue", queueBody), card("users", "Users", usersBody));
  return [h("div.notices", { id: "warnings" }), stats, h("div.columns", waits, card("workers", "Workers", workersBody)), runsCard(session)];
}
