// Builds elements. A string only ever becomes a text node or an attribute's value, never markup.

const present = (children) => children.flat(Infinity).filter((child) => child || child === 0);

/** `h("td.number", {title}, "12")`. The attributes are optional, and children that are false or null are left out. */
export function h(selector, ...rest) {
  const [tag, ...classes] = selector.split(".");
  const element = document.createElement(tag);
  if (classes.length) element.classList.add(...classes);
  const attributes = rest[0]?.constructor === Object ? rest.shift() : {};
  for (const [name, value] of Object.entries(attributes)) {
    if (name === "style") element.style.cssText = value;
    else if (typeof value === "function") element.addEventListener(name, value);
    else element.setAttribute(name, value);
  }
  element.append(...present(rest));
  return element;
}

function patchChildren(old, fresh) {
  const wanted = [...fresh.childNodes];
  while (old.childNodes.length > wanted.length) old.lastChild.remove();
  wanted.forEach((node, i) => (i < old.childNodes.length ? patch(old.childNodes[i], node) : old.append(node)));
}

function patch(old, fresh) {
  if (old.isEqualNode(fresh)) return;
  if (old.nodeName !== fresh.nodeName || old.nodeType === Node.TEXT_NODE) return old.replaceWith(fresh);
  for (const name of old.getAttributeNames()) if (!fresh.hasAttribute(name)) old.removeAttribute(name);
  for (const { name, value } of fresh.attributes) {
    if (name === "style") old.style.cssText = value;
    else old.setAttribute(name, value);
  }
  patchChildren(old, fresh);
}

/** Changes only what differs, so that focus, selections and clicks survive an update. Listeners aren't carried over. */
export function update(parent, ...children) {
  patchChildren(parent, h("div", children));
}

export const card = (name, title, ...body) => h(`section.card.${name}`, h("h2", title), body);
export const empty = (text) => h("p.empty", text);
export const badge = (state) => h(`span.badge.${state}`, state);
export const stat = (label, value) => h("div.stat", h("span.muted", label), h("strong", value));

export function table(headings, rows) {
  const row = (tag, cells) => h("tr", cells.map((cell) => h(tag, cell)));
  return h("div.scroll", h("table", h("thead", row("th", headings)), h("tbody", rows.map((cells) => row("td", cells)))));
}
