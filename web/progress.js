// How a run is going: its loops, and its workers' effort.

import { empty, h, table } from "./dom.js";
import { count, percent, whole, withoutAttempt } from "./format.js";
import { isWide, machineOf } from "./machines.js";

const RATE_SECONDS = 4;

/** Each of the user's loops, followed by those inside it. The compiler's own loops aren't in the report. */
function nested(loops, report) {
  const inside = Map.groupBy(loops, (loop) => loop.parent);
  const ownInside = (parent) => {
    const children = inside.get(parent) ?? [];
    inside.delete(parent);
    return children.flatMap((loop) => (Object.hasOwn(report.loops, loop.name) ? [loop] : ownInside(loop.name)));
  };
  // A row's groups are listed after all of its loops.
  const places = new Map(loops.map((loop, place) => [loop, place]));
  const from = (parent, depth) =>
    ownInside(parent)
      .sort((a, b) => places.get(a) - places.get(b))
      .flatMap((loop) => [{ ...loop, depth }, ...from(loop.name, depth + 1)]);
  return from(null, 0);
}

/** A loop has no known end, so the bar compares the current instance with the average of the earlier ones. */
function bar({ iteration, iterations, instances }) {
  const usual = instances && (iterations - iteration) / instances;
  if (!(usual > 0)) return h("span.bar.endless", { title: "No instance has ended yet" }, h("i"));
  const title = `Earlier instances took ${whole(usual)} iterations on average`;
  return h("span.bar", { title }, h("i", { style: `width: ${percent(Math.min(1, iteration / usual))}` }));
}

const hasFailedForGood = (status) => status.state === "failed" && !status.resumable;

/** The cells for iterations and instances. */
function totals(status, loop, { iteration, iterations, instances }) {
  if (loop.depth > 0) return [iterations, instances].map((amount) => (hasFailedForGood(status) ? "≤ " : "") + whole(amount));
  // Counts come with heartbeats, so a checkpoint can be ahead of them.
  const points = [...status.resumed_from, ...status.checkpoints.filter(({ attempt }) => attempt === status.attempts)];
  const passed = points.map((point) => point.path[0] ?? point).filter((step) => step.loop === loop.name);
  const reached = Math.max(iteration, ...passed.map((step) => step.iteration));
  return [whole(reached), reached > 0 || instances > 0 ? "1" : "0"];
}

export class LoopTable {
  #samples = [];

  /** Lately, in iterations a second. */
  rate(name) {
    const [first, last] = [this.#samples[0], this.#samples.at(-1)];
    if (first === last || !Object.hasOwn(last.loops, name)) return NaN;
    return (last.loops[name].iterations - first.loops[name].iterations) / (last.at - first.at);
  }

  #rateCell(name) {
    const rate = this.rate(name);
    if (Number.isNaN(rate)) return "–";
    return rate < 10 ? rate.toFixed(1) : whole(rate);
  }

  render(status, layout, report) {
    if (!layout.workers.length) return empty(withoutAttempt(status));
    if (!layout.loops.length) return empty("This graph has no loops.");
    const label = (loop) => h("strong", { style: `padding-left: ${loop.depth}em` }, loop.name);
    const loops = nested(layout.loops, report);
    const overshoots = hasFailedForGood(status) && loops.some(({ depth }) => depth > 0);
    const note = status.resumable
      ? empty("These are the last counts that the workers sent. They may have gone further.")
      : overshoots && empty("Inner loops are counted until the workers stopped, a little past the failure.");
    if (status.set_aside || !loops.every(({ name }) => Object.hasOwn(status.loops ?? {}, name))) {
      const rows = loops.map((loop) => {
        const { window, iteration, max_in_flight: inFlight, workers } = report.loops[loop.name];
        const counts = { iterations: 0, instances: 0, ...workers[layout.workers[loop.leader].id], iteration };
        return [label(loop), ...totals(status, loop, counts), `${inFlight} of ${window}`];
      });
      return [table(["Loop", "Iterations", "Instances", "Most in flight"], rows), note];
    }
    const now = { at: performance.now() / 1000, attempt: status.attempts, loops: status.loops };
    // A restarted attempt shows no counts until it iterates, and then those of the earlier ones too.
    const hasIterated = (sample) => Object.values(sample.loops).some((loop) => loop.iterations > 0);
    if (status.resumed_from.length > 0 && !hasIterated(now)) return empty("The run is resuming from its checkpoints.");
    const isRecent = (sample) => sample.attempt === now.attempt && now.at - sample.at < RATE_SECONDS && hasIterated(sample);
    this.#samples = [...this.#samples.filter(isRecent), now];
    const rows = loops.map((loop) => {
      const live = status.loops[loop.name];
      const counts = totals(status, loop, live);
      return [label(loop), bar(live), loop.depth > 0 ? whole(live.iteration) : counts[0], ...counts, this.#rateCell(loop.name)];
    });
    return [table(["Loop", "Progress", "At", "Iterations", "Instances", "Per second"], rows), note];
  }
}

function verdict({ computing, waiting_for: slowest, state }, layout) {
  const shares = Object.values(computing).sort((a, b) => a - b);
  const [wait, computes] = state === "running" ? ["wait", "computes"] : ["waited", "computed"];
  const median = percent(shares[(shares.length - 1) >> 1]);
  if (shares.length === 1) return `The only worker ${computes} ${median} of the time.`;
  if (!slowest && layout?.workers.some(({ team }) => team.length > 1))
    return `The median share is ${median}. A team has one share for all its workers, which includes waits within it, and pauses.`;
  const busiest = `the busiest ${computes} ${percent(shares.at(-1))} of the time, and the median ${median}`;
  if (!slowest) return `No one worker ${state === "running" ? "holds" : "held"} up the others: ${busiest}.`;
  const rest = `, which ${computes} or ${state === "running" ? "is" : "was"} frozen ${percent(computing[slowest])} of the time. The median is ${median}.`;
  return [`The others ${wait} for `, h("strong.slowest", slowest), rest];
}

export function effortChart(status, layout) {
  const workers = Object.entries(status.computing);
  const endedUnmeasured = status.state !== "running" && workers.every(([, share]) => share === 0);
  if (status.set_aside) return empty("The run is set aside, and computes nothing.");
  if (!workers.length || endedUnmeasured) return empty(withoutAttempt(status));
  const wide = isWide(Object.keys(status.computing));
  const groups = [...Map.groupBy(workers, ([id]) => (wide ? machineOf(id) : id))];
  const column = ([name, members]) => {
    const share = Math.max(...members.map((member) => member[1]));
    const title = `${name}: ${percent(share)}${wide ? `, the most of its ${count(members.length, "worker")}` : ""}`;
    const isSlowest = members.some(([id]) => id === status.waiting_for);
    return h(isSlowest ? "span.slowest" : "span", { title }, h("i", { style: `height: ${100 * share}%` }));
  };
  return [
    h("p.verdict", verdict(status, layout)),
    h(
      "div.chart",
      h("div.scale.muted", h("span", "100%"), h("span", "0%")),
      h(groups.length > 96 ? "div.shares.dense" : "div.shares", groups.map(column)),
      h("div.spread.muted", h("span", groups[0][0]), groups.length > 1 && h("span", groups.at(-1)[0])),
    ),
  ];
}
