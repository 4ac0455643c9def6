// What every part of the console uses: paths, building elements, and formats.

import { readable } from "./json.js";

/** Builds a request from a template, each of whose values is one part of the path. */
export function named(texts, ...names) {
  // A browser would resolve these, even if escaped, and so act on another object.
  if (names.some((name) => ["", ".", ".."].includes(name))) throw new Error("A browser cannot address an empty name, or one of dots. Use the command line.");
  return String.raw(texts, ...names.map(encodeURIComponent));
}

/** The vhost that is chosen in the header, as the end of a path. It is empty for all. */
export const inVHost = () => ($("vhost").value ? named`/${$("vhost").value}` : "");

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

/** @type {(name: string) => string} Shows what a browser would hide of a name, so that no two look alike for their white space. */
export const spelled = (name) => name
  .replace(/^ +| +$| {2,}/g, (spaces) => "␣".repeat(spaces.length))
  .replace(/[^\S ]|\p{C}/gu, (hidden) => `\\u{${hidden.codePointAt(0)?.toString(16)}}`);

/** @type {(object: {vhost: string, name: string}) => string} */
export const placed = ({ vhost, name }) => `${spelled(name)} in vhost ${spelled(vhost)}`;

/** Replaces an element's children only if they differ, so that a refresh takes no focus or click away. */
export function show(parent, ...children) {
  const fresh = h("div", ...children);
  if (fresh.innerHTML !== parent.innerHTML) parent.replaceChildren(...fresh.childNodes);
}

/** Makes a table. A heading that begins with # is of a column of numbers. */
export function table(headings, rows, drawHeading = (text) => text) {
  const cell = (tag, i, content) => h(headings[i].startsWith("#") ? `${tag}.number` : tag, content);
  return h("table",
    h("thead", h("tr", headings.map((text, i) => cell("th", i, drawHeading(text.replace("#", ""), i))))),
    h("tbody", rows.map((row) => h("tr", row.map((content, i) => cell("td", i, typeof content === "string" ? spelled(content) : content))))));
}

export const button = (spec, text, onclick) => h(`button.${spec}`, { type: "button", onclick }, text);
export const card = (title, tools, ...body) => h("section.card", h("div.title", h("h2", title), tools), ...body);
export const figure = (label, value, note, tone = "") => h(`div.card.figure.${tone}`, h("span", label), h("strong", value), h("span", note));
export const failure = (error) => h("div.notice.bad", h("p", error.message), error.details);
/** @type {(leftOut?: string | null) => unknown} */
export const partial = (leftOut) => leftOut && h("p.notice.busy", `This lacks the clients of ${leftOut}, which did not answer.`);

/** Shows a table of arguments or properties. */
export const pairs = (object) => Object.entries(object ?? {}).map(([key, value]) =>
  h("span.pair", h("span.quiet", `${key} `), readable(value)));

export const rate = (n) => (n && Math.abs(n) < 10 ? n.toFixed(1) : number(n));
/** The API leaves out a figure that is not known. */
export const number = (n) => (n === undefined ? "?" : Math.round(n).toLocaleString("en"));
export const oldest = (q) => (q.messages_ready === undefined ? "?" : q.messages_ready ? duration(q.oldest_message_seconds) : "–");
export const count = (n, one, many = one + "s") => `${number(n)} ${n === 1 ? one : many}`;
export const sum = (items, of) => items.reduce((total, item) => total + of(item), 0);
/** @type {(unixMs: number) => string} */
export const clock = (unixMs) => new Date(unixMs).toLocaleTimeString();
/** @type {(unixMs: number) => string} Leaves out the date of today. */
export const moment = (unixMs) => (new Date(unixMs).toDateString() === new Date().toDateString() ? clock(unixMs) : new Date(unixMs).toLocaleString());
export const byName = new Intl.Collator("en", { numeric: true }).compare;

export function size(bytes) {
  if (bytes === undefined) return "?";
  const power = Math.min(4, Math.floor(Math.log2(Math.max(bytes, 1)) / 10));
  const value = bytes / 1024 ** power;
  return `${value.toFixed(power && value < 10 ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

export function duration(seconds) {
  if (seconds < 90) return `${Math.ceil(seconds)} s`;
  if (seconds < 5400) return `${Math.round(seconds / 60)} min`;
  return seconds < 172_800 ? `${Math.round(seconds / 3600)} h` : `${Math.round(seconds / 86_400)} days`;
}

/** Names a rack, after its zone if it has one. */
export const rackName = ({ zone, rack }) => (zone ? `${zone}/${rack}` : rack);

/** Groups nodes by rackName, both in order of name. */
export function byRack(nodes) {
  const sorted = nodes.toSorted((a, b) => byName(rackName(a), rackName(b)) || byName(a.name, b.name));
  return [...Map.groupBy(sorted, rackName)];
}
