// How many workers a run has, and why.

import { empty, h, table } from "./dom.js";
import { bytes, count, duration, withoutAttempt } from "./format.js";

const where = ({ workers, machines }) => `${count(workers, "worker")} on ${count(machines, "machine")}`;

function reason({ placement: { requested, alternatives, iteration_seconds: seconds }, failures, attempts }) {
  const lost = failures.find(({ attempt, worker }) => worker && attempt === attempts - 1);
  if (lost) return `The run was placed again after it lost worker ${lost.worker}.`;
  if (requested) return "The run asked for a number of workers, and gets fewer only if it can't use or have them.";
  const others = alternatives.filter((option) => option.fits);
  if (!others.length) return "No other placement would do.";
  if (others.every((option) => option.iteration_seconds >= seconds)) return "It was predicted to be the quickest.";
  return "Another was predicted to be quicker on idle workers, but by too little, or other runs needed them.";
}

function gatherNote({ line, operation, loop, bytes: size, by_every_worker: byAll }) {
  const who = byAll ? "Every worker" : "One worker";
  return h("li", `${who} gathers ${bytes(size)} for ${operation}${line && ` at ${line}`}${loop ? `, in ${loop}` : ""}.`);
}

export function placementView(status) {
  const { placement } = status;
  if (!placement) return empty(withoutAttempt(status));
  const options = [placement, ...placement.alternatives].sort((a, b) => a.workers - b.workers);
  const row = (option) => {
    const limit = option.fits === false ? "too little memory" : option.compiled === false ? "(estimated)" : option.limit;
    const hasTwin = options.some((other) => other !== option && other.workers === option.workers);
    const label = where(option) + (!hasTwin ? "" : option.team > 1 ? `, in teams of ${option.team}` : ", separately");
    const name = option === placement ? h("strong.chosen", label) : label;
    return [name, duration(option.iteration_seconds), limit];
  };
  return [
    h("p.verdict", h("strong", `${where(placement)}. `), reason(status)),
    table(["Placement", placement.loop ? `An iteration of ${placement.loop}` : "The run", "Limited by"], options.map(row)),
    placement.gathers.length > 0 && h("ul.muted", placement.gathers.map(gatherNote)),
  ];
}
