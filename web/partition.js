// The partition as a matrix of who sends to whom, which stays readable where a drawing of nodes and edges wouldn't.

import { drawing, write } from "./canvas.js";
import { card, empty, h, update } from "./dom.js";
import { bytes, count, withoutAttempt } from "./format.js";
import { byMachine, isWide, machineOf } from "./machines.js";

const MARGIN = { left: 44, top: 34, right: 52 };
const sumOfBytes = (links) => links.reduce((sum, link) => sum + link[2], 0);

export class Partition {
  #whyEmpty = "";
  #workers = [];
  #scopes = [];
  #leftOut = 0;
  #isByMachine = false;
  #select = h("select", { "aria-label": "Loop", hidden: "", change: () => this.#refresh() });
  #summary = h("div");
  #drawing;

  constructor(signal) {
    this.#drawing = drawing(signal, "Bytes that each worker sends to each other", this.#draw.bind(this));
    this.#drawing.element.hidden = true;
    this.element = card("partition", ["Partition", this.#select], this.#drawing.element, this.#summary);
  }

  show(layout, status) {
    this.#isByMachine = isWide(layout.workers.flatMap(({ team }) => team));
    const { workers, loops, links } = this.#isByMachine ? byMachine(layout) : layout;
    this.#whyEmpty = withoutAttempt(status);
    const isFirst = !this.#workers.length;
    this.#workers = workers;
    this.#leftOut = layout.links_left_out;
    this.#scopes = [...loops, { name: null, links }];
    update(this.#select, this.#scopes.map(({ name }) => h("option", name === null ? "Outside loops" : `In ${name}`)));
    if (isFirst) this.#select.selectedIndex = this.#innermost(loops);
    this.#select.hidden = this.#drawing.element.hidden = workers.length < 2;
    this.#refresh();
  }

  /** The heaviest of the loops in which no inner one sends anything, since those run most often. */
  #innermost(loops) {
    const parents = new Set(loops.filter((loop) => loop.links.length).map((loop) => loop.parent));
    const weights = loops.map((loop) => (parents.has(loop.name) ? -1 : sumOfBytes(loop.links)));
    return Math.max(0, weights.indexOf(Math.max(...weights)));
  }

  get #scope() {
    return this.#scopes[this.#select.selectedIndex];
  }

  #refresh() {
    if (!this.#workers.length) return update(this.#summary, empty(this.#whyEmpty));
    const { name, links, leader, participants } = this.#scope;
    const sizes = links.map((link) => link[2]);
    const [least, most] = [Math.min(...sizes), Math.max(...sizes)];
    const traffic = `${bytes(sumOfBytes(links))} over ${count(links.length, "link")}`;
    const operations = this.#workers.reduce((sum, worker) => sum + worker.operations, 0);
    const members = this.#workers.reduce((sum, worker) => sum + worker.team.length, 0);
    const groups = count(this.#workers.length, this.#isByMachine ? "machine" : "team");
    const teams = members > this.#workers.length ? ` ${this.#isByMachine ? "on" : "in"} ${groups}` : "";
    if (this.#workers.length === 1) {
      const who = teams ? `One team of ${members} workers` : "One worker";
      return update(this.#summary, empty(`${who} has all ${count(operations, "operation")}.`));
    }
    update(
      this.#summary,
      least < most && h("div.legend.ramp", bytes(least), h("i"), bytes(most)),
      h(
        "p.muted",
        `${count(operations, "operation")} on ${count(members, "worker")}${teams}. `,
        name === null ? `Outside loops, they send ${traffic}.` : `An iteration sends ${traffic}. `,
        name !== null && participants > 1 && !this.#isByMachine && `Rank ${leader} leads ${participants} participants.`,
        this.#leftOut > 0 && ` The ${count(this.#leftOut, "lightest link")} of the plan aren't shown.`,
      ),
    );
    this.#drawing.redraw();
  }

  #draw(context, { width, color, pointer }) {
    const side = width - MARGIN.left - MARGIN.right;
    const cell = side / this.#workers.length;
    context.translate(MARGIN.left, MARGIN.top);
    context.fillStyle = color("well");
    context.fillRect(0, 0, side, side);
    this.#drawAxes(context, color, side, cell);
    this.#drawLinks(context, color, cell);
    this.#drawOperations(context, color, side, cell);
    if (!pointer) return null;

    const [to, from] = [pointer.x - MARGIN.left, pointer.y - MARGIN.top].map((offset) => Math.floor(offset / cell));
    const [sender, receiver] = [this.#workers[from], this.#workers[to]];
    if (!sender) return null;
    context.fillStyle = color("text");
    context.globalAlpha = 0.1;
    context.fillRect(0, from * cell, side + MARGIN.right, cell);
    const label = (rank, { id }) => (this.#isByMachine ? id : `${id} (rank ${rank})`);
    const about = `${label(from, sender)}: ${count(sender.operations, "operation")}`;
    if (!receiver || to === from) return about;
    context.fillRect(to * cell, 0, cell, side);
    const link = this.#scope.links.find(([a, b]) => a === from && b === to);
    return `${about}\nsends ${link ? bytes(link[2]) : "nothing"} to ${label(to, receiver)}`;
  }

  #drawAxes(context, color, side, cell) {
    const step = 2 ** Math.max(0, Math.ceil(Math.log2(34 / cell)));
    this.#workers.forEach((worker, rank) => {
      if (rank > 0 && !this.#isByMachine && machineOf(worker.id) !== machineOf(this.#workers[rank - 1].id)) {
        context.fillStyle = color("border");
        context.fillRect(0, Math.round(rank * cell), side, 1);
        context.fillRect(Math.round(rank * cell), 0, 1, side);
      }
      if (rank % step) return;
      context.fillStyle = color("muted");
      write(context, rank, (rank + 0.5) * cell, -9, "center");
      write(context, rank, -6, (rank + 0.5) * cell, "right");
    });
    write(context, "receiver", side / 2, -26, "center");
    write(context, "ops", side + 8, -9, "left");
    context.save();
    context.rotate(-Math.PI / 2);
    write(context, "sender", -side / 2, -37, "center");
    context.restore();
  }

  #drawLinks(context, color, cell) {
    const { links } = this.#scope;
    const weights = links.map((link) => Math.log(1 + link[2]));
    const [least, most] = [Math.min(...weights), Math.max(...weights)];
    // A lone link must show even where a cell is hardly a pixel.
    const size = cell > 8 ? cell - 1 : Math.max(cell, 2.5);
    links.forEach(([from, to], i) => {
      const heat = most > least ? (weights[i] - least) / (most - least) : 1;
      context.fillStyle = `color-mix(in oklab, ${color("heavy")} ${Math.round(100 * heat)}%, ${color("light")})`;
      context.fillRect((to + 0.5) * cell - size / 2, (from + 0.5) * cell - size / 2, size, size);
    });
  }

  #drawOperations(context, color, side, cell) {
    const most = Math.max(1, ...this.#workers.map((worker) => worker.operations));
    context.fillStyle = color("idle");
    this.#workers.forEach(({ operations }, rank) => {
      const [top, bottom] = [rank, rank + 1].map((edge) => Math.round(edge * cell));
      context.fillRect(side + 8, top, ((MARGIN.right - 8) * operations) / most, bottom - top - (cell > 4 ? 1 : 0));
    });
  }
}
