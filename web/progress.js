// How a run is going: its loops, its workers' effort, and its checkpoints and restarts.

import { empty, h, table } from "./dom.js";
import { bytes, date, percent, position, sentence, whole } from "./format.js";

const RATE_SECONDS = 4;

/** Each loop, followed by those inside it. */
function nested(loops) {
  const inside = Map.groupBy(loops, (loop) => loop.parent);
  const from = (parent, depth) => {
    const children = inside.get(parent) ?? [];
    inside.delete(parent);
    return children.flatMap((loop) => [{ ...loop, depth }, ...from(loop.name, depth + 1)]);
  };
  return from(null, 0);
}

/** A loop has no known end, so the bar compares the current instance with the average of the earlier ones. */
function bar({ iteration, iterations, instances }) {
  const usual = instances && (iterations - iteration) / instances;
  if (!(usual > 0)) return h("span.bar.endless", { title: "No instance has ended yet" }, h("i"));
  const title = `Earlier instances took ${whole(usual)} iterations on average`;
  return h("span.bar", { title }, h("i", { style: `width: ${percent(Math.min(1, iteration / usual))}` }));
}

export class LoopTable {
  #samples = [];

  #rate(name) {
    const [first, last] = [this.#samples[0], this.#samples.at(-1)];
    if (first === last) return "–";
    const rate = (last.loops[name].iterations - first.loops[name].iterations) / (last.at - first.at);
    return rate < 10 ? rate.toFixed(1) : whole(rate);
  }

  render(status, layout, report) {
    if (!layout.workers.length) return empty("The run hasn't started.");
    if (!layout.loops.length) return empty("This graph has no loops.");
    const label = (loop) => h("strong", { style: `padding-left: ${loop.depth}em` }, loop.name);
    const loops = nested(layout.loops).filter(({ name }) => Object.hasOwn(report.loops, name));
    if (!loops.every(({ name }) => Object.hasOwn(status.loops ?? {}, name))) {
      const rows = loops.map((loop) => {
        const { window, max_in_flight: inFlight, workers } = report.loops[loop.name];
        const counts = workers[layout.workers[loop.leader].id] ?? { iterations: 0, instances: 0 };
        return [label(loop), whole(counts.iterations), whole(counts.instances), `${inFlight} of ${window}`];
      });
      return table(["Loop", "Iterations", "Instances", "Most in flight"], rows);
    }
    const now = { at: performance.now() / 1000, attempt: status.attempts, loops: status.loops };
    const isRecent = (sample) => sample.attempt === now.attempt && now.at - sample.at < RATE_SECONDS;
    this.#samples = [...this.#samples.filter(isRecent), now];
    const rows = loops.map((loop) => {
      const live = status.loops[loop.name];
      const counts = [live.iteration, live.iterations, live.instances].map(whole);
      return [label(loop), bar(live), ...counts, this.#rate(loop.name)];
    });
    return table(["Loop", "Progress", "At", "Iterations", "Instances", "Per second"], rows);
  }
}

function verdict({ computing, waiting_for: slowest, state }) {
  const shares = Object.values(computing).sort((a, b) => a - b);
  const [wait, computes] = state === "running" ? ["wait", "computes"] : ["waited", "computed"];
  const median = percent(shares[(shares.length - 1) >> 1]);
  if (shares.length === 1) return `The only worker ${computes} ${median} of the time.`;
  const busiest = `the busiest ${computes} ${percent(shares.at(-1))} of the time, and the median ${median}`;
  if (!slowest) return `No one worker ${state === "running" ? "holds" : "held"} up the others: ${busiest}.`;
  const rest = `, which ${computes} ${percent(computing[slowest])} of the time. The median is ${median}.`;
  return [`The others ${wait} for `, h("strong.slowest", slowest), rest];
}

export function effortChart(status) {
  const workers = Object.entries(status.computing);
  if (!workers.length) return empty("The run hasn't started.");
  const column = ([id, share], rank) => {
    const title = `Rank ${rank}, ${id}: ${percent(share)}`;
    return h(id === status.waiting_for ? "span.slowest" : "span", { title }, h("i", { style: `height: ${100 * share}%` }));
  };
  return [
    h("p.verdict", verdict(status)),
    h(
      "div.chart",
      h("div.scale.muted", h("span", "100%"), h("span", "0%")),
      h(workers.length > 96 ? "div.shares.dense" : "div.shares", workers.map(column)),
      h("div.spread.muted", h("span", "rank 0"), workers.length > 1 && h("span", `rank ${workers.length - 1}`)),
    ),
  ];
}

export function history({ checkpoints, failures, moves, resumed_from: resumed, attempts }) {
  const place = (point) => position([...point.path, point]);
  const events = [
    ...checkpoints.map((taken) => {
      const level = taken.durable ? "saved" : "in memory";
      return ["saved", taken.at, "Checkpoint", `${place(taken)} · ${bytes(taken.bytes)} · ${level}`];
    }),
    ...failures.map(({ attempt, worker, cause, at }) => {
      return ["failure", at, `Attempt ${attempt} ended`, sentence(worker ? `worker ${worker} ${cause}` : cause)];
    }),
    ...moves.map(({ set_aside: aside, at, reason }) => ["saved", at, aside ? "Set aside" : "Moved", sentence(reason)]),
  ].sort((a, b) => b[1] - a[1]);
  if (!events.length && !resumed.length) return empty("There has been no checkpoint and no restart.");
  const item = ([kind, at, title, text]) => {
    return h(`li.${kind}`, h("span", h("strong", title), " ", text), h("time.muted", date(at)));
  };
  return [
    resumed.length > 0 && h("p.verdict", `Attempt ${attempts} resumed from ${resumed.map(place).join(", and ")}.`),
    h("ol.events", events.map(item)),
  ];
}
