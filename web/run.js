// The view of one run.

import { NO_ANSWER } from "./api.js";
import { badge, card, h, stat, table, update } from "./dom.js";
import { chosenKey, date, duration, inputsText, sentence, shownState, whole } from "./format.js";
import { historyView } from "./history.js";
import { logsCard } from "./logs.js";
import { outputsCard } from "./outputs.js";
import { Partition } from "./partition.js";
import { placementView } from "./placement.js";
import { profileView } from "./profile.js";
import { effortChart, LoopTable } from "./progress.js";

const PROFILE_MS = 2000;

const hasEnded = (status) => status.ended_at !== null;

function notices(status) {
  const { queue, error, state } = status;
  const place = (state === "queued" || status.set_aside) && queue ? `Waiting at place ${queue.place}` : "Waiting";
  return [
    queue && h("p.notice", `${place}: ${queue.reason}.`),
    error && h(state === "failed" ? "p.notice.bad" : "p.notice", error),
  ];
}

function figures({ seconds, workers, attempts }) {
  return [
    stat("Uploading", duration(seconds.upload)),
    stat("Queued", duration(seconds.queued)),
    stat("Compiling", duration(seconds.compile)),
    stat("Loading", duration(seconds.load)),
    stat("Executing", duration(seconds.execute)),
    stat("Storing", duration(seconds.store)),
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
        refusal.textContent = error.status === NO_ANSWER ? "That click got no answer." : sentence(error.message);
        if (session.signal.aborted) alert(`Run ${id} may not have been asked to ${action}. ${refusal.textContent}`);
      });
      element.disabled = false;
    };
    const element = h(`button.${action}`, { hidden: "", click }, label);
    return element;
  };
  const cancel = button("Cancel run", "cancel", `Cancel run ${id}? It can be resumed from its last checkpoint, or else from its start.`);
  const resume = button("Resume", "resume");
  session.onRecovery(() => (refusal.textContent = ""));
  let state;
  const show = (status) => {
    if (status.state !== state) refusal.textContent = "";
    state = status.state;
    cancel.hidden = hasEnded(status);
    resume.hidden = !status.resumable;
  };
  return { element: h("div.controls", refusal, cancel, resume), show };
}

/** The heading has room for only a few inputs, and for the ends of long paths. */
function filesCard(session, id) {
  const body = h("div");
  const element = card("files", "Input files", body);
  element.hidden = true;
  session.poll(0, async () => {
    const { files } = await session.get(`runs/${id}/files`);
    update(body, table(["Input", "File"], files.map(({ name, file }) => [name, file])));
    element.hidden = !files.length;
    return false;
  });
  return element;
}

export function showRun(session, id) {
  const [heading, notice, stats] = [h("div.heading", h("h1", `Run ${id}`)), h("div.notices"), h("div.stats")];
  const [loopsBody, effortBody, historyBody, placementBody] = [h("div"), h("div"), h("div"), h("div")];
  const profileBody = h("div");
  const loops = new LoopTable();
  const partition = new Partition(session.signal);
  const logs = logsCard(session, id);
  const outputs = outputsCard(session, id);
  const buttons = controls(session, id, showStatus);
  const columns = h(
    "div.columns",
    { hidden: "" },
    h("div.column", outputs.element, card("loops", "Loops", loopsBody), logs.element, card("effort", "Time spent computing", effortBody)),
    h("div.column", card("profile", "Where the time goes", profileBody), card("history", "History", historyBody), card("placement", "Placement", placementBody), partition.element, filesCard(session, id)),
  );

  // The partition and the report change only with the attempt or the state, or as a stopped run takes its last checkpoint.
  let known = { stage: null };
  let profiled = { stage: null };

  /** What the placement predicts. An ended run's profile has all its attempts, so it serves only if there was one. */
  function measured({ placement, attempts, state, seconds }) {
    if (state === "running") return 1 / loops.rate(placement?.loop);
    if (state !== "succeeded" || attempts > 1) return NaN;
    if (!placement?.loop) return seconds.execute;
    const counts = Object.values(known.report?.loops[placement.loop]?.workers ?? {})[0];
    return profiled.loops?.find(({ name }) => name === placement.loop)?.seconds / counts?.iterations;
  }

  function showStatus(status) {
    const key = chosenKey(status);
    const facts = [status.user, `submitted ${date(status.submitted_at)}`, key && `key ${key}`, inputsText(status)];
    const about = h("span.muted", facts.filter(Boolean).join(" · "));
    update(heading, h("h1", `Run ${id}`), badge(shownState(status)), about);
    update(notice, notices(status));
    update(stats, figures(status));
    update(placementBody, placementView(status, measured(status)));
    if (status.state === "succeeded") outputs.show();
    buttons.show(status);
    columns.hidden = false;
  }

  session.poll(500, async () => {
    const status = await session.get(`runs/${id}`);
    showStatus(status);
    const lastCheckpoint = hasEnded(status) && status.checkpoints.at(-1)?.at;
    const stage = [status.attempts, status.state, Object.keys(status.computing), Boolean(status.queue), lastCheckpoint].join();
    // A new scheduler that is still adopting the attempt may have answered, and left them empty.
    const lacks = ({ workers }) => workers.flatMap((worker) => worker.team ?? worker).length < Object.keys(status.computing).length;
    if (stage !== known.stage || lacks(known.layout) || lacks(known.report)) {
      const [layout, report] = await Promise.all([`runs/${id}/partition`, `runs/${id}/report`].map(session.get));
      known = { stage, layout, report };
      partition.show(layout, status);
      logs.follow();
    }
    update(effortBody, effortChart(status, known.layout));
    update(historyBody, historyView(status, known.report));
    update(loopsBody, loops.render(status, known.layout, known.report));
    if (stage !== profiled.stage || (!hasEnded(status) && performance.now() > profiled.at + PROFILE_MS)) {
      const profile = await session.get(`runs/${id}/profile`);
      profiled = { stage, at: performance.now(), loops: profile.loops };
      update(profileBody, profileView(profile));
      showStatus(status);
    }
    return !hasEnded(status) || status.resumable;
  });
  return [h("div.spread", heading, buttons.element), notice, stats, columns];
}
