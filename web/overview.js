// The first view: the queue, the runs and the workers.

import { badge, card, empty, h, stat, table, update } from "./dom.js";
import { bytes, count, date, duration, sentence, whole } from "./format.js";

const PAGE = 25;
const MOST_LISTED = 1000;
const STATES = ["queued", "running", "succeeded", "failed", "cancelled"];
const WORKER_STATES = ["busy", "idle", "draining", "drained", "lost"];

const link = (run) => h("a", { href: `#/runs/${run.id}` }, `Run ${run.id}`);

function queueTable({ runs, total }) {
  if (!total) return empty("No run is waiting.");
  const rows = runs.map((run) => [run.queue.place, link(run), run.user, run.priority, sentence(run.queue.reason)]);
  return [
    table(["Place", "Run", "User", "Priority", "Why it waits"], rows),
    total > runs.length && empty(`And ${whole(total - runs.length)} more behind these.`),
  ];
}

function runTable(runs) {
  if (!runs.length) return empty("There are no runs to show.");
  const rows = runs.map((run) => [
    link(run),
    h("span", { title: run.error ?? "" }, badge(run.state)),
    run.user,
    run.workers || "–",
    run.attempts > 1 ? run.attempts - 1 : "–",
    date(run.submitted_at),
    run.ended_at === null ? "–" : duration(Math.max(0, run.ended_at - run.submitted_at)),
  ]);
  return table(["Run", "State", "User", "Workers", "Restarts", "Submitted", "Took"], rows);
}

function machine(host, workers) {
  const total = (field) => bytes(workers.reduce((sum, worker) => sum + worker[field], 0));
  const tile = ({ id, state, runs, planned_bytes: planned, memory_bytes: memory }) => {
    const title = `${id}: ${state}, ${count(runs, "run")}, ${bytes(planned)} of ${bytes(memory)} planned`;
    return h(`i.tile.${state}`, { title, role: "img", "aria-label": title });
  };
  const memory = h("span.muted", `${total("planned_bytes")} of ${total("memory_bytes")} planned`);
  return h("div.machine", h("div.spread", h("strong", host), memory), h("div.tiles", workers.map(tile)));
}

function workerTiles(workers) {
  if (!workers.length) return empty("No worker has joined.");
  const inState = Map.groupBy(workers, (worker) => worker.state);
  const key = (state) => inState.has(state) && h("span", h(`i.tile.${state}`), `${inState.get(state).length} ${state}`);
  return [
    h("div.legend", WORKER_STATES.map(key)),
    [...Map.groupBy(workers, (worker) => worker.host)].map(([host, members]) => machine(host, members)),
  ];
}

function runsCard(session) {
  const body = h("div");
  let limit = PAGE;
  let latest = 0;
  const refresh = async () => {
    const mine = ++latest;
    const page = await session.get(`runs?limit=${limit}${filter.value && `&state=${filter.value}`}`);
    if (mine !== latest) return;
    update(body, runTable(page.runs));
    more.hidden = page.next === null || limit === MOST_LISTED;
  };
  const show = (wanted) => {
    limit = Math.min(wanted, MOST_LISTED);
    session.poll(0, () => refresh().then(() => false));
  };
  const options = [h("option", { value: "" }, "All states"), STATES.map((state) => h("option", state))];
  const filter = h("select", { "aria-label": "State", change: () => show(PAGE) }, options);
  const more = h("button", { hidden: "", click: () => show(4 * limit) }, "Show more");
  session.poll(1000, refresh);
  return card("runs", ["Runs", filter], body, more);
}

export function showOverview(session) {
  const [stats, queueBody, workersBody] = [h("div.stats"), h("div"), h("div")];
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
  const left = h("div.column", card("queue", "Queue", queueBody), runsCard(session));
  return [stats, h("div.columns", left, h("div.column", card("workers", "Workers", workersBody)))];
}
