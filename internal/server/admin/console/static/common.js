// What every part of the console uses: the API, building elements, and formats.

// The login is kept for this tab alone, and sent with every request, so any node behind a load balancer will do.
export const login = {
  save(user, password) {
    sessionStorage.login = btoa(String.fromCharCode(...new TextEncoder().encode(`${user}:${password}`)));
  },
  exists: () => "login" in sessionStorage,
  forget: () => sessionStorage.clear(),
};

/** Calls the API with a request such as "GET v1/status". Throws an Error that a person can read. */
export async function api(request, body, patienceMs = 35_000) {
  const [method, path] = request.split(" ");
  // Not relative to the page's own URL, which may hold a login that fetch refuses.
  const response = await fetch(new URL(path, location.origin + location.pathname), {
    method, body: body && JSON.stringify(body), signal: AbortSignal.timeout(patienceMs),
    headers: { "Content-Type": "application/json", Authorization: `Basic ${sessionStorage.login}`, "X-Requested-With": "console" },
  }).catch(() => {
    throw new Error("This node does not answer. Any other node serves the same console.");
  });
  const doc = await response.json().catch(() => null);
  if (response.ok && (doc || method !== "GET")) return doc;
  if (doc?.error === "not_authorized") dispatchEvent(new Event("refused")); // A permission that is missing has another code.
  const reason = response.headers.get("Drover-Reason")?.slice(1, -1) ?? doc?.reason ?? `The node answered ${response.status}.`;
  throw Object.assign(new Error(reason), { warnings: doc?.warnings });
}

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
    h("tbody", rows.map((row) => h("tr", row.map((content, i) => cell("td", i, content))))));
}

export const button = (spec, text, onclick) => h(`button.${spec}`, { type: "button", onclick }, text);
export const card = (title, tools, ...body) => h("section.card", h("div.title", h("h2", title), tools), ...body);
export const figure = (label, value, note, tone = "") => h(`div.card.figure.${tone}`, h("span", label), h("strong", value), h("span", note));
export const failure = (error) => h("p.notice.bad", error.message);

/** Shows a table of arguments or properties. */
export const pairs = (object) => Object.entries(object ?? {}).map(([key, value]) =>
  h("span.pair", h("span.quiet", `${key} `), typeof value === "string" ? value : JSON.stringify(value)));

export const rate = (n) => (n && Math.abs(n) < 10 ? n.toFixed(1) : number(n));
/** The API leaves out a figure that is not known. */
export const number = (n) => (n === undefined ? "?" : Math.round(n).toLocaleString("en"));
export const oldest = (q) => (q.messages_ready === undefined ? "?" : q.messages_ready ? duration(q.oldest_message_seconds) : "–");
export const count = (n, one, many = one + "s") => `${number(n)} ${n === 1 ? one : many}`;
export const sum = (items, of) => items.reduce((total, item) => total + of(item), 0);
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

/** Groups nodes by rack, both in order of name. */
export function byRack(nodes) {
  const sorted = nodes.toSorted((a, b) => byName(a.rack, b.rack) || byName(a.name, b.name));
  return [...Map.groupBy(sorted, (node) => node.rack)];
}
