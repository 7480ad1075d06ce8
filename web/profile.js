// Where a run's time has gone.

import { empty, h, table } from "./dom.js";
import { duration, percent } from "./format.js";

const SHOWN_LINES = 10;
const SHOWN_MACHINES = 5;
const NOTICEABLE = 0.05;
const USES = ["computing", "waiting", "checkpoints"];

/** A loop's own time, as a part of the whole run's. */
function bar(loop, total) {
  const part = (use) => h(`i.${use}`, { style: `width: ${(100 * loop[use]) / total}%`, title: `${use}: ${duration(loop[use])}` });
  return h("span.uses", USES.map(part));
}

function loopRow(loop, total) {
  const name = h("strong", { style: `padding-left: ${loop.depth}em` }, loop.name ?? "The run");
  return [name, duration(loop.seconds), percent(loop.seconds / total), bar(loop, total)];
}

function waitedFor({ machines, seconds }) {
  const slow = machines.filter((machine) => machine.waited_for >= NOTICEABLE * seconds).slice(0, SHOWN_MACHINES);
  if (!slow.length) return machines.length > 1 && h("p.muted", "No machine held up the others.");
  const row = (machine) => [machine.name, duration(machine.waited_for), percent(machine.waited_for / seconds)];
  return table(["The others waited for", "Time", "Share"], slow.map(row));
}

export function profileView(profile) {
  const { seconds: total, loops, lines } = profile;
  if (!(total > 0)) return empty("There are no figures for this run yet.");
  const legend = USES.map((use) => h("span", h(`i.${use}`), `${use} ${percent(profile[use] / total)}`));
  const lineRow = ({ line, loop, seconds }) => [line ?? "(no line)", duration(seconds), percent(seconds / total), loop ?? ""];
  const costliest = lines.slice(0, SHOWN_LINES).filter(({ seconds }) => seconds >= 0.005 * total);
  return [
    h("p.legend", legend),
    table(["Loop", "Time", "Share", "Without inner loops"], loops.map((loop) => loopRow(loop, total))),
    costliest.length > 0 && table(["Line", "Time", "Share", "Loop"], costliest.map(lineRow)),
    waitedFor(profile),
  ];
}
