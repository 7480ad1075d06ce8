// What the plots and the partition share: a sharp canvas that follows its size, the theme and the pointer.

import { h } from "./dom.js";

/** Calls `draw(context, {width, height, color, pointer})`, which may return the text of a tooltip. */
export function drawing(signal, label, draw) {
  const canvas = h("canvas", { role: "img", "aria-label": label });
  const tip = h("div.tip", { hidden: "" });
  let pointer = null;
  let due = false;

  function paint() {
    due = false;
    const { clientWidth: width, clientHeight: height } = canvas;
    if (!width) return;
    canvas.width = Math.round(width * devicePixelRatio);
    canvas.height = Math.round(height * devicePixelRatio);
    const context = canvas.getContext("2d");
    const style = getComputedStyle(canvas);
    context.scale(devicePixelRatio, devicePixelRatio);
    context.font = `11px ${style.fontFamily}`;
    const text = draw(context, { width, height, pointer, color: (name) => style.getPropertyValue(`--${name}`) });
    tip.hidden = !text;
    if (!text) return;
    tip.textContent = text;
    const left = pointer.x < width / 2 ? pointer.x + 14 : pointer.x - 14 - tip.offsetWidth;
    tip.style.translate = `${Math.max(0, left)}px ${pointer.y + 10}px`;
  }

  function redraw() {
    if (!due) requestAnimationFrame(paint);
    due = true;
  }

  function point(position) {
    pointer = position;
    redraw();
  }

  canvas.addEventListener("pointermove", (event) => point({ x: event.offsetX, y: event.offsetY }));
  canvas.addEventListener("pointerleave", () => point(null));
  matchMedia("(prefers-color-scheme: dark)").addEventListener("change", redraw, { signal });
  new ResizeObserver(redraw).observe(canvas);
  return { element: h("div.drawing", canvas, tip), redraw };
}

export function write(context, text, x, y, align, baseline = "middle") {
  context.textAlign = align;
  context.textBaseline = baseline;
  context.fillText(text, x, y);
}
