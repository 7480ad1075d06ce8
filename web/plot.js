// One logged name, as lines over its iterations.

import { drawing, write } from "./canvas.js";
import { h } from "./dom.js";
import { count, number, position, whole } from "./format.js";

const MARGIN = { left: 46, right: 14, top: 8, bottom: 22 };
/** Positive values that span more than this factor get a log scale. */
const LOG_SPAN = 100;
const MOST_DOTS = 32;

/** Round values from `low` to `high`, about `wanted` of them, at least `least` apart. */
function ticks(low, high, wanted, least = 0) {
  const rough = Math.max(high / wanted - low / wanted, least);
  const power = 10 ** Math.floor(Math.log10(rough));
  const step = power * [1, 2, 5, 10].find((factor) => factor * power >= rough);
  const first = Math.ceil(low / step);
  return Array.from({ length: Math.floor(high / step) - first + 1 }, (_, i) => (first + i) * step);
}

export class Plot {
  #paths = [];
  #range = { low: Infinity, high: -Infinity, lowestPositive: Infinity };
  #chosenLog = null;
  #lines;
  #latest = h("span.latest");
  #size = h("span.muted");
  #toggle = h("button.small", { title: "Logarithmic scale", click: () => this.#choose(!this.#isLog) }, "log");
  #drawing;

  constructor(signal, name, lineNames) {
    this.#lines = lineNames.map((label) => ({ label, values: [] }));
    this.#drawing = drawing(signal, `Plot of ${name}`, (context, view) => this.#draw(context, view));
    const key = (label, i) => label && h("span", h("i.tile", { style: `background: var(--line-${i})` }), label);
    const caption = h("figcaption", h("strong", name), this.#latest, this.#size, this.#toggle);
    this.element = h("figure", caption, this.#drawing.element, h("div.legend", lineNames.map(key)));
  }

  add(path, values) {
    this.#paths.push(path);
    values.forEach((value, i) => {
      this.#lines[i].values.push(value);
      if (!Number.isFinite(value)) return;
      this.#range.low = Math.min(this.#range.low, value);
      this.#range.high = Math.max(this.#range.high, value);
      if (value > 0) this.#range.lowestPositive = Math.min(this.#range.lowestPositive, value);
    });
  }

  refresh() {
    this.#latest.textContent = this.#lines.length === 1 ? number(this.#lines[0].values.at(-1)) : "";
    this.#size.textContent = count(this.#paths.length, "value");
    this.#toggle.setAttribute("aria-pressed", this.#isLog);
    this.#toggle.hidden = this.#range.high <= 0;
    this.#drawing.redraw();
  }

  #choose(isLog) {
    this.#chosenLog = isLog;
    this.refresh();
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
    const last = Math.max(1, this.#paths.length - 1);
    const x = (index) => left + (across * index) / last;
    const y = (scaled) => MARGIN.top + down * ((high / 2 - scaled / 2) / (high / 2 - low / 2));

    for (const { at, label } of marks) {
      context.fillStyle = color("rule");
      context.fillRect(left, Math.round(y(at)), across, 1);
      context.fillStyle = color("muted");
      write(context, label, left - 8, y(at), "right");
    }
    for (const tick of ticks(0, last, across / 60, 1)) write(context, whole(tick), x(tick), height - 8, "center");
    this.#lines.forEach(({ values }, i) => {
      context.strokeStyle = color(`line-${i}`);
      strokeLine(context, values, x, (value) => y(scale(value)));
    });

    if (!pointer) return null;
    const index = Math.max(0, Math.min(this.#paths.length - 1, Math.round(((pointer.x - left) / across) * last)));
    context.fillRect(Math.round(x(index)), MARGIN.top, 1, down);
    const readings = this.#lines.map(({ label, values }) => `${label} ${number(values[index], 7)}`.trim());
    return [position(this.#paths[index]), ...readings].filter(Boolean).join("\n");
  }
}

/** Draws only the extremes of the values that share a pixel, so a spike stays visible among a million. NaN is a gap. */
function strokeLine(context, values, x, y) {
  const stride = Math.max(1, Math.floor(1 / (x(1) - x(0))));
  context.lineWidth = 1.5;
  context.lineJoin = context.lineCap = "round";
  context.beginPath();
  let isJoined = false;
  for (let first = 0; first < values.length; first += stride) {
    let [least, most] = [first, first];
    for (let i = first + 1; i < Math.min(first + stride, values.length); i++) {
      if (values[i] < values[least] || Number.isNaN(values[least])) least = i;
      if (values[i] > values[most] || Number.isNaN(values[most])) most = i;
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
