// The view of one run.

import { badge, card, h, stat, update } from "./dom.js";
import { date, duration, sentence, whole } from "./format.js";
import { logsCard } from "./logs.js";
import { Partition } from "./partition.js";
import { effortChart, history, LoopTable } from "./progress.js";

const hasEnded = (status) => status.ended_at !== null;

function notices(status) {
  const { queue, error, state } = status;
  const place = state === "queued" && queue ? `Waiting at place ${queue.place}` : "Waiting";
  return [
    queue && h("p.notice", `${place}: ${queue.reason}.`),
    error && h(state === "failed" ? "p.notice.bad" : "p.notice", sentence(error)),
  ];
}

function figures({ seconds, workers, attempts }) {
  return [
    stat("Executing", duration(seconds.execute)),
    stat("Queued", duration(seconds.queued)),
    stat("Compiling", duration(seconds.compile)),
    stat("Workers", workers ? whole(workers) : "–"),
    stat("Restarts", whole(Math.max(0, attempts - 1))),
  ];
}

/** The buttons that change a run. They show what the API says if it refuses. */
function controls(session, id, onChange) {
  const refusal = h("span.refusal", { role: "alert" });
  const button = (label, action, question) => {
    const click = async () => {
      if (question && !confirm(question)) return;
      element.disabled = true;
      refusal.textContent = "";
      await session.post(`runs/${id}/${action}`).then(onChange, (error) => {
        refusal.textContent = sentence(error.message);
      });
      element.disabled = false;
    };
    const element = h(`button.${action}`, { hidden: "", click }, label);
    return element;
  };
  const cancel = button("Cancel run", "cancel", `Cancel run ${id}? It can be resumed from its checkpoints.`);
  const resume = button("Resume", "resume");
  const show = (status) => {
    cancel.hidden = hasEnded(status);
    resume.hidden = !status.resumable;
  };
  return { element: h("div.controls", refusal, cancel, resume), show };
}

export function showRun(session, id) {
  const [heading, notice, stats] = [h("div.heading", h("h1", `Run ${id}`)), h("div.notices"), h("div.stats")];
  const [loopsBody, effortBody, historyBody] = [h("div"), h("div"), h("div")];
  const loops = new LoopTable();
  const partition = new Partition(session.signal);
  const logs = logsCard(session, id);
  const buttons = controls(session, id, showStatus);
  const columns = h(
    "div.columns",
    { hidden: "" },
    h("div.column", card("loops", "Loops", loopsBody), logs.element, card("effort", "Time spent computing", effortBody)),
    h("div.column", partition.element, card("history", "Checkpoints and restarts", historyBody)),
  );

  function showStatus(status) {
    const about = h("span.muted", `${status.user} · submitted ${date(status.submitted_at)}`);
    update(heading, h("h1", `Run ${id}`), badge(status.state), about);
    update(notice, notices(status));
    update(stats, figures(status));
    update(effortBody, effortChart(status));
    update(historyBody, history(status));
    buttons.show(status);
    columns.hidden = false;
  }

  // The partition and the report change only with the attempt or the state.
  let known = { stage: null };
  session.poll(500, async () => {
    const status = await session.get(`runs/${id}`);
    showStatus(status);
    const stage = [status.attempts, status.state, Object.keys(status.computing), Boolean(status.queue)].join();
    if (stage !== known.stage) {
      const [layout, report] = await Promise.all([`runs/${id}/partition`, `runs/${id}/report`].map(session.get));
      known = { stage, layout, report };
      partition.show(layout);
      logs.follow();
    }
    update(loopsBody, loops.render(status, known.layout, known.report));
    return !hasEnded(status) || status.resumable;
  });
  return [h("div.spread", heading, buttons.element), notice, stats, columns];
}
