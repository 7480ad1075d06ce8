// The list of runs. Its filters and its page are in the address, so Back and links keep them.

import { badge, card, empty, h, table, update } from "./dom.js";
import { chosenKey, date, duration, inputsText, shownState } from "./format.js";

const PAGE = 50;
const STATES = ["queued", "running", "succeeded", "failed", "cancelled"];
const FILTERS = ["search", "user", "state"];

export const runLink = (run) => h("a", { href: `#/runs/${run.id}` }, `Run ${run.id}`);

/** Those that differ among the listed runs with the same inputs' names, or else all. */
function inputsCell(run, runs) {
  const names = (one) => one.small_inputs.map(({ name }) => name).sort().join();
  const alike = runs.filter((other) => names(other) === names(run));
  const has = (other, { name, value }) => other.small_inputs.some((input) => input.name === name && input.value === value);
  const varies = (input) => !alike.every((other) => has(other, input));
  return h("span.inputs", { title: inputsText(run) }, inputsText(run, run.small_inputs.some(varies) ? varies : undefined));
}

const tookCell = (run) => h("span", { title: `It executed for ${duration(run.executed_seconds)}` }, duration(run.total_seconds));

function runTable(runs) {
  if (!runs.length) return empty("There are no runs to show.");
  const rows = runs.map((run) => [
    runLink(run),
    h("span", { title: run.error ?? "" }, badge(shownState(run))),
    run.user,
    chosenKey(run) || "–",
    inputsCell(run, runs),
    run.workers || "–",
    run.attempts > 1 ? run.attempts - 1 : "–",
    date(run.submitted_at),
    run.ended_at === null || !run.attempts ? "–" : tookCell(run),
  ]);
  return table(["Run", "State", "User", "Key", "Inputs", "Workers", "Restarts", "Submitted", "Took"], rows);
}

export function runsCard(session) {
  const given = new URLSearchParams(location.hash.split("?")[1]);
  const query = Object.fromEntries([...FILTERS, "before"].map((name) => [name, given.get(name) ?? ""]));
  const encoded = (changes) => new URLSearchParams(Object.entries({ ...query, ...changes }).filter(([, value]) => value));
  const [body, pages] = [h("div"), h("div.controls.pages")];
  let latest = 0;

  async function refresh() {
    const mine = ++latest;
    const page = await session.get(`runs?${encoded({ limit: PAGE })}`).catch((error) => {
      if (error.status !== 400 && error.status !== 403) throw error;
      return { refusal: error.message };
    });
    if (mine !== latest) return;
    const link = (name, before) => h("a", { href: `#/?${encoded({ before })}` }, name);
    update(body, page.refusal ? empty(`No runs are shown: ${page.refusal}.`) : runTable(page.runs));
    update(pages, query.before && link("Newest", ""), page.next && link("Older", page.next));
  }

  function filter(name, element) {
    element.value = query[name];
    element.addEventListener(element.tagName === "SELECT" ? "change" : "input", () => {
      Object.assign(query, { [name]: element.value.trim(), before: "" });
      history.replaceState(null, "", `#/?${encoded()}`);
      session.poll(0, () => refresh().then(() => false));
    });
    return element;
  }

  const field = (name, placeholder) => filter(name, h(`input.${name}`, { type: "search", placeholder, "aria-label": placeholder }));
  const states = [h("option", { value: "" }, "All states"), STATES.map((state) => h("option", state))];
  const filters = h(
    "span.controls",
    field("search", "Key, id, error, file or input=value"),
    field("user", "User"),
    filter("state", h("select", { "aria-label": "State" }, states)),
  );
  session.poll(1000, refresh);
  return card("runs", ["Runs", filters], body, pages);
}
