// The first view: the queue, the runs and the workers.

import { card, empty, h, stat, table, update } from "./dom.js";
import { bytes, count, sentence, whole } from "./format.js";
import { runLink, runsCard } from "./run_list.js";

const MOST_LISTED = 1000;
const MOST_TILES = 1024;
const WORKER_STATES = ["busy", "idle", "draining", "drained", "lost"];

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

export function showOverview(session) {
  const [stats, queueBody, workersBody] = [h("div.stats"), h("div"), h("div.scroll")];
  session.poll(1000, async () => {
    const paths = ["queue", "workers", `runs?state=running&limit=${MOST_LISTED}`];
    const [queue, { workers }, running] = await Promise.all(paths.map(session.get));
    const connected = workers.filter((worker) => worker.state !== "lost");
    update(
      stats,
      stat("Running", whole(running.runs.length) + (running.next ? "+" : "")),
      stat("Waiting", whole(queue.total)),
      stat("Busy workers", `${whole(connected.filter((worker) => worker.runs).length)} of ${whole(connected.length)}`),
      stat("Machines", whole(new Set(connected.map((worker) => worker.host)).size)),
    );
    update(queueBody, queueTable(queue));
    update(workersBody, workerTiles(workers));
  });
  return [stats, h("div.columns", card("queue", "Queue", queueBody), card("workers", "Workers", workersBody)), runsCard(session)];
}
