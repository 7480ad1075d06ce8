// Reads a run's logged values as they come, and keeps a plot for each name.

import { elementsOf } from "./arrays.js";
import { card, empty, h } from "./dom.js";
import { percent } from "./format.js";
import { Plot } from "./plot.js";

const MOST_LINES = 6;
const MOST_PLOTS = 24;
/** The cluster keeps no samples of larger values. */
const MOST_SAMPLED_BYTES = 4096;
/** A page that has caught up with a live run is always a little behind, and that isn't loading. */
const USUAL_LAG = 100_000;

function decode({ dtype, data }) {
  const text = atob(data);
  const bytes = new Uint8Array(text.length);
  for (let i = 0; i < text.length; i++) bytes[i] = text.charCodeAt(i);
  return Array.from(elementsOf(dtype, bytes.buffer));
}

function summarize(elements) {
  if (elements.length <= MOST_LINES) return elements;
  const mean = elements.reduce((sum, value) => sum + Number(value), 0) / elements.length;
  const nan = elements.find((value) => Number.isNaN(Number(value)));
  return [mean, nan ?? elements.reduce((a, b) => (b < a ? b : a)), nan ?? elements.reduce((a, b) => (b > a ? b : a))];
}

function lineNames(size) {
  if (size > MOST_LINES) return ["mean", "min", "max"];
  return size === 1 ? [""] : Array.from({ length: size }, (_, i) => `[${i}]`);
}

export function logsCard(session, id) {
  const plots = new Map();
  const tooLargeToSample = new Set();
  const grid = h("div.plots");
  const note = empty("Loading…");
  const loading = h("span.loading.muted", { role: "status" });
  let next = 0;
  let following = false;
  let isLoading = true;
  let isTruncated = false;
  let hasSamples = false;
  let hasLeftOut = false;

  /** Calls `use(plot, the values of its lines)`, unless the entry can't be plotted. */
  function withPlot(entry, use) {
    const values = decode(entry);
    if (!values.length) return;
    // One name may be used in several loops, or for several shapes or dtypes.
    const key = JSON.stringify([entry.name, entry.path.at(-1)?.loop, entry.shape, entry.dtype]);
    if (!plots.has(key)) {
      hasLeftOut = plots.size === MOST_PLOTS;
      if (hasLeftOut) return;
      const plot = new Plot(session.signal, entry, lineNames(values.length));
      if (atob(entry.data).length > MOST_SAMPLED_BYTES) tooLargeToSample.add(plot);
      plots.set(key, plot);
      grid.append(plot.element);
    }
    use(plots.get(key), summarize(values));
  }

  function dropSamples() {
    for (const plot of plots.values()) plot.dropSamples();
  }

  async function readSamples() {
    const { samples } = await session.get(`runs/${id}/logs/samples`);
    dropSamples();
    for (const sample of samples) withPlot(sample, (plot, values) => plot.addSample(sample.path, values, sample.index));
    hasSamples = samples.length > 0;
    isTruncated ||= hasSamples;
  }

  function noteText() {
    if (hasSamples) return "The run logged more than the cluster keeps. From the dashed line on, evenly spaced values and the last are plotted.";
    if (isTruncated) return "The run logged more than the cluster keeps, and the rest was dropped.";
    if (hasLeftOut) return `Only the first ${MOST_PLOTS} names are plotted.`;
    return plots.size > 0 ? "" : "Values from ls.log(name, value) are plotted here.";
  }

  async function readPage() {
    const page = await session.get(`runs/${id}/logs?first=${next}&wait=${isLoading ? 0.1 : 2}`);
    next = page.next;
    if (page.entries.length > 0) dropSamples();
    for (const entry of page.entries) withPlot(entry, (plot, values) => plot.add(entry.path, values));
    isTruncated ||= page.truncated;
    // An empty page doesn't say whether the log has filled up since the last.
    if (next >= page.end && (isTruncated || !(page.entries.length || page.complete))) await readSamples();
    isLoading = page.end - next > (isLoading || isTruncated ? 0 : USUAL_LAG);
    loading.textContent = isLoading ? `Loading… ${percent(next / page.end)}` : "";
    const isCutShort = (plot) => isTruncated && (!hasSamples || tooLargeToSample.has(plot));
    for (const plot of plots.values()) plot.refresh(!isLoading && !isCutShort(plot));
    note.textContent = isLoading ? "" : noteText();
    note.hidden = !note.textContent;
    return !page.complete;
  }

  /** Reads until the run has ended. A run that is resumed needs another call. */
  async function follow() {
    if (following) return;
    following = true;
    await session.poll(20, readPage);
    following = false;
  }

  return { element: card("logs", ["Logged values", loading], grid, note), follow };
}
