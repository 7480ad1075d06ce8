// What has happened to a run: checkpoints, failures, moves, cancels and resumes.

import { empty, h } from "./dom.js";
import { bytes, date, duration, position, sentence } from "./format.js";

/** The compiler saves a row of loops as one, which it calls "FIRST to LAST". */
function placeAmong(loops, { path, loop, iteration }) {
  const last = !loops.includes(loop) && loops.find((name) => loop.replace(/'*$/, "").endsWith(` to ${name}`));
  if (!last) return position([...path, { loop, iteration }]);
  return [position(path), `the end of ${last}`].filter(Boolean).join(" › ");
}

function checkpointEvent(taken, place) {
  const [kind, title] = taken.durable ? ["saved", "Checkpoint in the store"] : ["held", "Checkpoint in memory"];
  return [kind, taken.at, title, `${place(taken)} · ${bytes(taken.bytes)}`];
}

function endEvent({ state, error, ended_at: at }) {
  return state === "cancelled" ? ["paused", at, "Cancelled", error] : ["failure", at, "Failed", error];
}

function eventsOf(status, place) {
  return [
    ...status.checkpoints.map((taken) => checkpointEvent(taken, place)),
    ...status.checkpoints_given_up.map((lost) => {
      return ["failure", lost.at, "Checkpoint given up", `${place(lost)} · ${lost.reason}`];
    }),
    ...status.failures.map(({ attempt, worker, cause, at }) => {
      return ["failure", at, `Attempt ${attempt} ended`, sentence(worker ? `worker ${worker} ${cause}` : cause)];
    }),
    ...status.moves.map(({ set_aside: aside, at, reason }) => ["moved", at, aside ? "Set aside" : "Moved", sentence(reason)]),
    ...status.pauses.flatMap((pause) => [endEvent(pause), ["paused", pause.resumed_at, "Resumed", ""]]),
    ...(status.error ? [endEvent(status)] : []),
  ].sort((a, b) => b[1] - a[1]);
}

const stepsOf = ({ path, loop, iteration }) => [...path, { loop, iteration }];

/** Each loop of a nest has its own checkpoint. The innermost says where the run was. */
function innermost(points) {
  const places = points.map((point) => JSON.stringify(stepsOf(point)).slice(0, -1));
  return points.filter((_, index) => !places.some((other) => other !== places[index] && other.startsWith(places[index])));
}

export function historyView(status, report) {
  const place = (point) => placeAmong(Object.keys(report.loops), point);
  const { resumed_from: resumed, attempts, work_at_risk: risk } = status;
  const events = eventsOf(status, place);
  const redone = status.redone_seconds > 0 && ` That left ${duration(status.redone_seconds)} of work to do again.`;
  const item = ([kind, at, title, text]) => {
    return h(`li.${kind}`, h("span", h("strong", title), " ", text), h("time.muted", date(at)));
  };
  return [
    resumed.length > 0 && h("p.verdict", `Attempt ${attempts} resumed from ${innermost(resumed).map(place).join(", and ")}.`, redone),
    risk && h("p.verdict", `Losing a worker would redo ${duration(risk.seconds)}, and losing all ${duration(risk.durable_seconds)}.`),
    events.length ? h("ol.events", events.map(item)) : empty("There has been no checkpoint and no restart."),
  ];
}
