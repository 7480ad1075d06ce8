// One logged name, as lines over its iterations.

import { elementText } from "./arrays.js";
import { drawing, write } from "./canvas.js";
import { h } from "./dom.js";
import { count, number, position, whole } from "./format.js";

const MARGIN = { left: 46, right: 14, top: 8, bottom: 22 };
/** Positive values that span more than this factor get a log scale. */
const LOG_SPAN = 100;
const MOST_DOTS = 32;
/** A log has no bound, so past this many points every other one goes. */
const MOST_POINTS = 700_000;

/** Round values from `low` to `high`, about `wanted` of them, at least `least` apart. */
function ticks(low, high, wanted, least = 0) {
  const rough = Math.max(high / wanted - low / wanted, least);
  const power = 10 ** Math.floor(Math.log10(rough));
  const step = power * [1, 2, 5, 10].find((factor) => factor * power >= rough);
  const first = Math.ceil(low / step);
  return Array.from({ length: Math.floor(high / step) - first + 1 }, (_, i) => (first + i) * step);
}

const isSameInstance = (a, b) => a.every((step, i) => i === a.length - 1 || step.iteration === b[i].iteration);

export class Plot {
  #paths = [];
  /** Where each point lies: at its iteration, after those of the loop's earlier instances. */
  #places = [];
  /** The points that are from the log. Any others are samples of what it dropped. */
  #logged = 0;
  #dropped = 0;
  /** Of the values read from the log, one in `#stride` has a point, and so has the latest. */
  #read = 0;
  #stride = 1;
  #range = { low: Infinity, high: -Infinity, lowestPositive: Infinity };
  #chosenLog = null;
  #lines;
  #dtype;
  /** Each point's values as they were logged. The lines' numbers may be rounded, or be magnitudes. */
  #elements = [];
  #latest = h("span.latest");
  #size = h("span.muted");
  #toggle = h("button.small", { title: "Logarithmic scale", click: () => this.#choose(!this.#isLog) }, "log");
  #drawing;

  constructor(signal, { name, path, dtype }, lineNames) {
    this.#dtype = dtype;
    this.#lines = lineNames.map((label) => ({ label, values: [] }));
    this.#drawing = drawing(signal, `Plot of ${name}`, (context, view) => this.#draw(context, view));
    const key = (label, i) => label && h("span", h("i.tile", { style: `background: var(--line-${i})` }), label);
    const axis = path.length > 0 && h("span.axis", `Iterations of ${path.at(-1).loop}${path.length > 1 ? ", end to end" : ""}`);
    const magnitudes = dtype.startsWith("complex") && h("span.axis", "Magnitudes");
    const caption = h("figcaption", h("strong", name), this.#latest, this.#size, this.#toggle);
    this.element = h("figure", caption, this.#drawing.element, h("div.legend", axis, magnitudes, lineNames.map(key)));
  }

  add(path, values) {
    const [before, from] = [this.#paths.at(-1), this.#places.at(-1) ?? -1];
    const iteration = path.at(-1)?.iteration ?? 0;
    const goesOn = before?.length > 0 && isSameInstance(path, before);
    if (this.#read > 0 && (this.#read - 1) % this.#stride !== 0) for (const list of this.#lists) list.pop();
    if (this.#paths.length > MOST_POINTS) this.#thin();
    this.#push(path, from + iteration - (goesOn ? before.at(-1).iteration : -1), values);
    this.#logged = this.#paths.length;
    this.#read++;
  }

  get #lists() {
    return [this.#paths, this.#places, this.#elements, ...this.#lines.map((line) => line.values)];
  }

  #thin() {
    this.#stride *= 2;
    for (const list of this.#lists) {
      for (let i = 0; i < list.length; i += 2) list[i / 2] = list[i];
      list.length = Math.ceil(list.length / 2);
    }
  }

  /** Of an inner loop, the instances in between are unknown, so values are taken to come as often as in the log. */
  addSample(path, values, index) {
    const end = this.#places[this.#logged - 1] ?? -1;
    const spacing = this.#logged > 0 ? (end + 1) / this.#read : 1;
    this.#push(path, path.length === 1 ? path[0].iteration : end + spacing * (index + 1), values);
    this.#dropped = index + 1;
  }

  dropSamples() {
    for (const list of this.#lists) list.length = this.#logged;
    this.#dropped = 0;
  }

  #push(path, place, values) {
    this.#paths.push(path);
    this.#places.push(place);
    this.#elements.push(values.length === 1 ? values[0] : values);
    values.map(Number).forEach((value, i) => {
      this.#lines[i].values.push(value);
      if (!Number.isFinite(value)) return;
      this.#range.low = Math.min(this.#range.low, value);
      this.#range.high = Math.max(this.#range.high, value);
      if (value > 0) this.#range.lowestPositive = Math.min(this.#range.lowestPositive, value);
    });
  }

  /** The last point is shown as the latest value only if `isCurrent`. */
  refresh(isCurrent) {
    const at = position(this.#paths.at(-1) ?? []);
    const hasLatest = isCurrent && this.#lines.length === 1 && this.#paths.length > 0;
    this.#latest.textContent = hasLatest ? this.#text(-1) + (at && ` at ${at}`) : "";
    this.#size.textContent = count(this.#read + this.#dropped, "value") + (this.#stride > 1 ? `, 1 in ${this.#stride} plotted` : "");
    this.#rescale();
  }

  #text(index, line = 0) {
    const value = [this.#elements.at(index)].flat()[line];
    return this.#lines[line].label === "mean" ? number(value, 7) : elementText(this.#dtype, value);
  }

  #rescale() {
    this.#toggle.setAttribute("aria-pressed", this.#isLog);
    this.#toggle.hidden = this.#range.high <= 0;
    this.#drawing.redraw();
  }

  #choose(isLog) {
    this.#chosenLog = isLog;
    this.#rescale();
  }

  get #isLog() {
    const { low, high, lowestPositive } = this.#range;
    return this.#chosenLog ?? (low >= 0 && high > LOG_SPAN * lowestPositive && !this.#isMostlyHigh());
  }

  /** A count from 1 to 1,000 spans a wide range too, but a log scale would squash it. */
  #isMostlyHigh() {
    const { values } = this.#lines[0];
    const stride = Math.ceil(values.length / 256);
    let high = 0;
    for (let i = 0; i < values.length; i += stride) high += values[i] > this.#range.high / 10;
    return high * stride > 0.7 * values.length;
  }

  /** The vertical axis. Its ends and its marks are logarithms on a log scale. */
  #axis() {
    const isLog = this.#isLog;
    const scale = isLog ? Math.log10 : (value) => value;
    let [low, high] = [isLog ? this.#range.lowestPositive : this.#range.low, this.#range.high].map(scale);
    if (!(low <= high)) [low, high] = [0, 0];
    const size = Math.max(high, -low);
    const wanted = low === high ? size / 2 : Math.max(high / 25 - low / 25, size * 1e-14);
    const padding = wanted > 1e-320 ? wanted : 1;
    [low, high] = [Math.max(low - padding, -Number.MAX_VALUE), Math.min(high + padding, Number.MAX_VALUE)];
    const digits = Math.max(3, Math.ceil(Math.log10(size / padding)));
    const mark = (at) => ({ at, label: number(isLog ? 10 ** at : at, digits) });
    return { scale, low, high, marks: ticks(low, high, 8, isLog && high - low > 2 ? 1 : 0).map(mark) };
  }

  #draw(context, { width, height, color, pointer }) {
    const { scale, low, high, marks } = this.#axis();
    const left = Math.max(MARGIN.left, ...marks.map(({ label }) => context.measureText(label).width + 9));
    const [across, down] = [width - left - MARGIN.right, height - MARGIN.top - MARGIN.bottom];
    const places = this.#places;
    const last = Math.max(1, places.at(-1) ?? 0);
    const xAt = (place) => left + (across * place) / last;
    const x = (index) => xAt(places[index]);
    const y = (scaled) => MARGIN.top + down * ((high / 2 - scaled / 2) / (high / 2 - low / 2));

    for (const { at, label } of marks) {
      context.fillStyle = color("rule");
      context.fillRect(left, Math.round(y(at)), across, 1);
      context.fillStyle = color("muted");
      write(context, label, left - 8, y(at), "right");
    }
    const labelWidth = context.measureText(whole(last)).width;
    for (const tick of ticks(0, last, across / Math.max(60, labelWidth + 24), 1)) {
      write(context, whole(tick), Math.min(xAt(tick), width - labelWidth / 2), height - 8, "center");
    }
    if (this.#dropped > 0) for (let at = 0; at < down; at += 8) context.fillRect(Math.round(x(this.#logged)), MARGIN.top + at, 1, 4);
    this.#lines.forEach(({ values }, i) => {
      context.strokeStyle = color(`line-${i}`);
      strokeLine(context, values, x, (value) => y(scale(value)));
    });

    if (!pointer || !places.length) return null;
    const index = nearest(places, ((pointer.x - left) / across) * last);
    context.fillRect(Math.round(x(index)), MARGIN.top, 1, down);
    const readings = this.#lines.map(({ label }, line) => `${label} ${this.#text(index, line)}`.trim());
    return [position(this.#paths[index]), ...readings].filter(Boolean).join("\n");
  }
}

function nearest(places, wanted) {
  const after = places.findIndex((place) => place > wanted);
  if (after <= 0) return after === 0 ? 0 : places.length - 1;
  return wanted - places[after - 1] < places[after] - wanted ? after - 1 : after;
}

/** Draws only the extremes of the values that share a pixel, so a spike stays visible among a million. NaN is a gap. */
function strokeLine(context, values, x, y) {
  context.lineWidth = 1.5;
  context.lineJoin = context.lineCap = "round";
  context.beginPath();
  let isJoined = false;
  for (let next = 0; next < values.length; ) {
    let [least, most] = [next, next];
    for (const edge = x(next) + 1; next < values.length && x(next) < edge; next++) {
      if (values[next] < values[least] || Number.isNaN(values[least])) least = next;
      if (values[next] > values[most] || Number.isNaN(values[most])) most = next;
    }
    for (const i of [Math.min(least, most), Math.max(least, most)]) {
      const height = y(values[i]);
      // The offset makes a lone value a dot.
      if (Number.isFinite(height) && !isJoined) context.moveTo(x(i) - 1, height);
      isJoined = Number.isFinite(height);
      if (isJoined) context.lineTo(x(i), height);
    }
  }
  context.stroke();
  if (values.length > MOST_DOTS) return;
  values.forEach((value, i) => context.strokeRect(x(i) - 1, y(value) - 1, 2, 2));
}
