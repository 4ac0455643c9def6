// What every part of the console uses: the API, building elements, and formats.

/** Calls the API. A body makes it a POST. Throws an Error that a person can read. */
export async function api(path, body) {
  // Not relative to the page's own URL, which may hold a login that fetch refuses.
  const url = new URL(path, location.origin + location.pathname);
  const post = body && { method: "POST", headers: { "Content-Type": "application/json" }, body: JSON.stringify(body) };
  const response = await fetch(url, { ...post, signal: AbortSignal.timeout(35_000) }).catch(() => {
    throw new Error("This node does not answer. Any other node serves the same console.");
  });
  const doc = await response.json().catch(() => null);
  if (!response.ok || !doc) {
    throw Object.assign(new Error(doc?.reason ?? `The node answered ${response.status}.`), { warnings: doc?.warnings });
  }
  return doc;
}

export const $ = (id) => document.getElementById(id);

/** Makes an element from "tag.class.class", optional properties, and children. Strings stay text. */
export function h(spec, ...children) {
  const [tag, ...classes] = spec.split(".");
  const element = document.createElement(tag);
  element.classList.add(...classes.filter(Boolean));
  if (children[0]?.constructor === Object) Object.assign(element, children.shift());
  element.append(...children.flat().filter((child) => child || child === 0));
  return element;
}

/** Replaces an element's children only if they differ, so that a refresh takes no focus or click away. */
export function show(parent, ...children) {
  const fresh = h("div", ...children);
  if (fresh.innerHTML !== parent.innerHTML) parent.replaceChildren(...fresh.childNodes);
}

/** Makes a table. A heading that begins with # is of a column of numbers. */
export function table(headings, rows) {
  const cell = (tag, i, content) => h(headings[i].startsWith("#") ? `${tag}.number` : tag, content);
  return h("table",
    h("thead", h("tr", headings.map((text, i) => cell("th", i, text.replace("#", ""))))),
    h("tbody", rows.map((row) => h("tr", row.map((content, i) => cell("td", i, content))))));
}

export const number = (n) => Math.round(n).toLocaleString("en");
export const count = (n, one, many = one + "s") => `${number(n)} ${n === 1 ? one : many}`;
export const sum = (items, of) => items.reduce((total, item) => total + of(item), 0);
export const byName = new Intl.Collator("en", { numeric: true }).compare;

export function size(bytes) {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(bytes, 1)) / 10));
  const value = bytes / 1024 ** power;
  return `${value.toFixed(power && value < 10 ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

export function duration(seconds) {
  if (seconds < 90) return `${Math.ceil(seconds)} s`;
  return seconds < 5400 ? `${Math.round(seconds / 60)} min` : `${Math.round(seconds / 3600)} h`;
}

/** Groups nodes by rack, both in order of name. */
export function byRack(nodes) {
  const sorted = nodes.toSorted((a, b) => byName(a.rack, b.rack) || byName(a.name, b.name));
  return [...Map.groupBy(sorted, (node) => node.rack)];
}
