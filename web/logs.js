// Reads a run's logged values as they come, and keeps a plot for each name.

import { card, empty, h } from "./dom.js";
import { Plot } from "./plot.js";

const ARRAYS = { float64: Float64Array, float32: Float32Array, int64: BigInt64Array, int32: Int32Array, bool: Uint8Array };
const MOST_LINES = 6;
const MOST_PLOTS = 24;

function decode({ dtype, data }) {
  const text = atob(data);
  const bytes = new Uint8Array(text.length);
  for (let i = 0; i < text.length; i++) bytes[i] = text.charCodeAt(i);
  return Array.from(new ARRAYS[dtype](bytes.buffer), Number);
}

function summarize(values) {
  const mean = values.reduce((sum, value) => sum + value) / values.length;
  return [mean, values.reduce((a, b) => Math.min(a, b)), values.reduce((a, b) => Math.max(a, b))];
}

function lineNames(size) {
  if (size > MOST_LINES) return ["mean", "min", "max"];
  return size === 1 ? [""] : Array.from({ length: size }, (_, i) => `[${i}]`);
}

export function logsCard(session, id) {
  const plots = new Map();
  const grid = h("div.plots");
  const note = empty("Values from ls.log(name, value) are plotted here.");
  let next = 0;
  let following = false;
  let hasLeftOut = false;

  function add(entry) {
    const values = decode(entry);
    if (!values.length) return;
    // One name may be used in several loops, or for several shapes.
    const key = JSON.stringify([entry.name, entry.path.at(-1)?.loop, entry.shape]);
    if (!plots.has(key)) {
      hasLeftOut = plots.size === MOST_PLOTS;
      if (hasLeftOut) return;
      plots.set(key, new Plot(session.signal, entry.name, lineNames(values.length)));
      grid.append(plots.get(key).element);
    }
    plots.get(key).add(entry.path, values.length > MOST_LINES ? summarize(values) : values);
  }

  async function readPage() {
    const page = await session.get(`runs/${id}/logs?first=${next}&wait=10`);
    next = page.next;
    page.entries.forEach(add);
    for (const plot of plots.values()) plot.refresh();
    if (page.truncated) note.textContent = "The run logged more than the cluster keeps, and the rest was dropped.";
    else if (hasLeftOut) note.textContent = `Only the first ${MOST_PLOTS} names are plotted.`;
    note.hidden = plots.size > 0 && !page.truncated && !hasLeftOut;
    return !page.complete;
  }

  /** Reads until the run has ended. A run that is resumed needs another call. */
  async function follow() {
    if (following) return;
    following = true;
    await session.poll(50, readPage);
    following = false;
  }

  return { element: card("logs", "Logged values", grid, note), follow };
}
