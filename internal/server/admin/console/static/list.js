// A list that the server searches, sorts and pages, so that the browser holds a few rows however many there are.

import { call } from "./api.js";
import { button, card, failure, h, number, partial, show, spelled, table } from "./common.js";

const PAGE = 25;
const TYPING_MS = 200;

// How each list was last searched and sorted, so that it is the same on coming back to it.
const views = new Map();

/**
 * A column is [heading, cell, sort]: see table for the first, and sort is optional. Numbers are sorted greatest first.
 * load takes {search, sort, descending, offset, limit}, and returns {items, total}, and leftOut if some nodes did not answer.
 */
export function list({ title, searchBy = "name", sort = "", tools = [], columns, load }) {
  if (!views.has(title)) views.set(title, { search: "", sort, descending: sort !== "", offset: 0, limit: PAGE });
  const view = views.get(title);
  let asked = 0; // numbers the requests, so that a slow answer cannot replace a later one
  let typing;

  const turnTo = (offset) => refresh(Object.assign(view, { offset: Math.max(0, offset) }));
  const search = h("input", { type: "search", value: view.search, placeholder: `Search by ${searchBy}`, ariaLabel: `Search ${title}`, autocomplete: "off" });
  search.oninput = () => {
    view.search = search.value;
    clearTimeout(typing);
    typing = setTimeout(() => turnTo(0), TYPING_MS);
  };
  const previous = h("button", { ariaLabel: "Previous page", onclick: () => turnTo(view.offset - PAGE) }, "←");
  const next = h("button", { ariaLabel: "Next page", onclick: () => turnTo(view.offset + PAGE) }, "→");
  const range = h("span.quiet"), rows = h("div.scroll", h("p.quiet", "Asking the cluster…"));

  function heading(text, i) {
    const [name, , sort] = columns[i], current = sort === view.sort;
    if (sort === undefined) return text;
    return button("link", text + (current ? (view.descending ? " ↓" : " ↑") : ""), () => {
      Object.assign(view, { sort, descending: current ? !view.descending : name.startsWith("#") });
      turnTo(0);
    });
  }

  async function refresh() {
    const request = ++asked;
    const { items, total, leftOut, error } = await (async () => load(view))().catch((error) => ({ error }));
    if (request !== asked) return;
    if (error) {
      show(range);
      return show(rows, failure(error));
    }
    if (view.offset && view.offset >= total) return turnTo((Math.ceil(total / PAGE) - 1) * PAGE);
    show(range, total ? `${number(view.offset + 1)}–${number(view.offset + items.length)} of ${number(total)}` : "");
    previous.disabled = view.offset === 0;
    next.disabled = view.offset + PAGE >= total;
    const cells = (item) => columns.map(([, cell]) => cell(item));
    show(rows, partial(leftOut), total ? table(columns.map(([name]) => name), items.map(cells), heading) : h("p.quiet", view.search ? "Nothing matches." : "There are none."));
  }

  return { element: card(title, [search, ...tools, h("span.gap"), range, previous, next], rows), refresh, rewind: () => turnTo(0) };
}

/** Makes the load of a list under api/. It passes the search as searchKey, and filters with every request. */
export const pagesOf = (request, filters = {}, searchKey = "name") => async ({ search, sort, descending, offset, limit }) => {
  const query = new URLSearchParams({ ...filters, [searchKey]: search, sort, sort_reverse: descending, page: offset / limit + 1, page_size: limit });
  const { doc, leftOut } = await call(`${request()}?${query}`);
  return { items: doc.items, total: doc.filtered_count, leftOut };
};

/** Makes a page of lists. */
export function listsPage(parent, ...lists) {
  parent.append(...lists.map((l) => l.element));
  return () => Promise.all(lists.map((l) => l.refresh()));
}

export const wrapped = (first, ...more) => h("span.wrap", typeof first === "string" ? spelled(first) : first, ...more);
