// What opens over the page: a drain's preview, a queue's explanation, a confirmation, a form.

import { api, call } from "./api.js";
import { $, button, byName, byRack, clock, count, duration, failure, h, number, placed, rackName, size, spelled, sum, table } from "./common.js";
import { Verbatim } from "./json.js";

const dialog = $("dialog");
let opened = 0; // numbers the dialogs, so that a slow answer cannot fill a later one

export function open(title, body, ...buttons) {
  opened++;
  dialog.replaceChildren(...[title && h("h2", title), ...body.flat()].filter(Boolean),
    h("div.actions", h("button", { onclick: () => dialog.close() }, buttons.length ? "Cancel" : "Close"), buttons));
  if (!dialog.open) dialog.showModal();
}

/**
 * Opens a dialog at once, and lets fill redraw it when the answer has come.
 * @template T
 * @param {string} title
 * @param {Promise<T>} request
 * @param {(answer: T) => void} fill
 */
export async function openFor(title, request, fill) {
  open(title, [h("p.quiet", "Asking the cluster…")]);
  const mine = opened, current = () => dialog.open && opened === mine;
  try {
    const doc = await request;
    if (current()) fill(doc);
  } catch (error) {
    if (current()) open(title, [failure(error)]);
  }
}

/** Sends a command, after asking the question if there is one. A refusal is always shown. */
export async function command(request, body, question) {
  if (question) return open(question, [], h("button.primary", { onclick: () => command(request, body) }, "Yes"));
  dialog.close();
  await api(request, body).catch((error) => open("That did not work", [failure(error)]));
}

/**
 * Asks for some values, and passes them to submit by name. If that returns a text, it is shown as the result.
 * A field is a paragraph's content, or {name, label} and any of: options, json, lines, mustBe and an input's own properties.
 * submit also gets {send, signal, report}. Closing the dialog aborts the signal, and with it what send, which is like api, has under way.
 * report shows progress.
 * @param {string} title
 * @param {any[]} fields
 * @param {string} action
 * @param {(values: any, tools: {send: typeof api, signal: AbortSignal, report: (...content: unknown[]) => void}) => unknown} submit
 */
export function form(title, fields, action, submit) {
  const inputs = new Map(fields.filter((f) => f?.name).map((f) => [f, input(f)]));
  // An input drops line ends, so a field that was not edited gives the value that it was given.
  const untouched = new Map([...inputs].map(([f, field]) => [f, field.value]));
  const textOf = (f, field) => (field.value === untouched.get(f) ? f.value ?? field.value : field.value);
  const problem = h("div"), go = h("button.primary", action);
  const element = h("form",
    fields.map((f) => (f?.name ? h("label", h("span.quiet", f.label), inputs.get(f)) : f && h("p", f))),
    problem, h("div.actions", button("", "Cancel", () => dialog.close()), go));
  const mine = ++opened;
  element.onsubmit = async (event) => {
    event.preventDefault();
    go.disabled = true;
    const stopper = new AbortController(), { signal } = stopper, stop = () => stopper.abort();
    let caveat = "";
    const send = async (request, body, options) => {
      const { doc, warning } = await call(request, body, { ...options, signal });
      if (warning) caveat = `It is saved, but ${warning}.`;
      return doc;
    };
    const report = (...content) => problem.replaceChildren(h("p.quiet", content));
    report("Working…");
    dialog.addEventListener("close", stop);
    try {
      const result = await submit(Object.fromEntries([...inputs].map(([f, field]) => [f.name, valueOf(f, textOf(f, field))])), { send, signal, report });
      if (caveat) open(title, [h("p.notice", caveat)]);
      else if (opened === mine) typeof result === "string" ? open(title, [h("p.notice.good", result)]) : dialog.close();
    } catch (error) {
      problem.replaceChildren(failure(error));
      if (!dialog.open) open(title, [failure(error)]);
    }
    dialog.removeEventListener("close", stop);
    dispatchEvent(new Event("changed"));
    go.disabled = false;
  };
  dialog.replaceChildren(h("h2", title), element);
  if (!dialog.open) dialog.showModal();
}

function input({ options, json, lines, ...properties }) {
  if (options) return Object.assign(h("select", options.map((option) => h("option", { value: option }, spelled(option)))), properties);
  if (json || lines) return h("textarea", { rows: lines ?? 3, spellcheck: false, ...properties });
  return h("input", { type: "text", autocomplete: "off", ...properties });
}

function valueOf({ label, json, mustBe }, text) {
  if (mustBe !== undefined && text !== mustBe && text !== spelled(mustBe)) throw new Error(`To go ahead, type ${spelled(mustBe)}.`);
  try {
    if (json) JSON.parse(text.trim() || "{}");
  } catch (cause) {
    throw new Error(`${label}: ${cause.message}`, { cause });
  }
  return json ? new Verbatim(text.trim() || "{}") : text;
}

/** The field of a form that destroys messages. It takes a name as it is shown, since some cannot be typed. */
export const typeToConfirm = (name) => ({ name: "confirm", label: `To confirm, type its name${spelled(name) === name ? "" : ` as ${spelled(name)}`}`, mustBe: name });

/** The field of a form that makes something. It offers the vhosts in the header. */
export function vhostField(value = $("vhost").value) {
  const options = [...$("vhost").options].slice(1).map((option) => option.value);
  return { name: "vhost", label: "Vhost", options, value: value || options[0] };
}

export const argumentsField = (placeholder) => ({ name: "arguments", label: "Arguments, as JSON", json: true, placeholder });

export function previewDrain(selection) {
  const title = selection.rack ? `Drain rack ${rackName(selection)}` : selection.zone ? `Drain zone ${selection.zone}` : `Drain ${count(selection.nodes.length, "node")}`;
  openFor(title, api("POST v1/drain/preview", selection), (preview) => {
    const word = selection.rack ?? selection.zone ?? "drain";
    // It drains the nodes that were shown, not whatever the rack holds by the time of the click.
    const sharing = preview.shared_racks_total;
    const start = () => command("POST v1/drain", { nodes: preview.draining, allow_shared_racks: sharing > 0 });
    const go = h("button.primary.admin", { disabled: true, onclick: start }, sharing ? `Drain, and share ${preview.shared_zones ? "zones" : "racks"}` : "Start the drain");
    const typed = h("input", { type: "text", autocomplete: "off", oninput: () => (go.disabled = typed.value !== word || !preview.fits) });
    open(title, [
      h("p", `Retiring ${preview.draining.toSorted(byName).join(", ")} would move `,
        h("b", count(preview.copies, "copy", "copies")), ` of ${count(preview.queues, "queue")}, `, h("b", size(preview.bytes)), ` in all, in about ${duration(preview.estimated_seconds)}${preview.moves_paused ? " once moves are resumed" : ""}.`),
      !preview.fits && h("p.notice.bad", `It does not fit: the other nodes lack room for ${size(preview.missing_bytes)}.`),
      sharing > 0 && h("p.notice.bad", `${sharers(preview)} would have a majority in one ${preview.shared_zones ? "zone" : "rack"}, and stop if it failed.`),
      balance(preview.nodes),
      preview.moves_paused && h("p.notice.bad", "Moves are paused, so the drain would wait until they are resumed."),
      preview.blockers.map(blocker),
      preview.fits && !preview.moves_paused && !preview.blockers.length && h("p.notice.good", "Nothing would block it."),
      h("label.admin", "To confirm, type ", h("b", word), " here: ", typed),
    ], go);
    typed.focus();
  });
}

function sharers({ shared_racks: listed, shared_racks_total: total }) {
  if (listed[0]?.vhost !== "") return count(total, "queue");
  return total === 1 ? "The metadata" : `The metadata and ${count(total - 1, "queue")}`;
}

function balance(nodes) {
  const range = (counts) => [...new Set([Math.min(...counts), Math.max(...counts)])].map(number).join(" to ");
  return table(["Rack", "#Nodes", "#Copies now", "#Copies after", "#On each node after", "#Fullest disk after"], byRack(nodes).map(([rack, members]) => [
    rack, number(members.length), number(sum(members, (n) => n.copies_before)), number(sum(members, (n) => n.copies_after)),
    range(members.map((n) => n.copies_after)),
    `${number(Math.max(...members.map((n) => n.disk_bytes && (100 * n.disk_used_bytes_after) / n.disk_bytes)))}%`,
  ]));
}

export function blocker(b) {
  const where = b.nodes.length && !b.reason.includes(b.nodes[0]) ? ` (${b.nodes.join(", ")})` : "";
  const rest = b.count - b.queues.length;
  return h("div.notice.bad",
    h("h3", `${count(b.count, "queue")}: ${b.reason}${where}`),
    h("p", b.remedy),
    h("p.names.quiet", b.queues.map(queueLink), rest > 0 && h("span", `and ${number(rest)} more`)));
}

/** The metadata group, which has no vhost, cannot be explained. */
export function queueLink({ vhost, name }) {
  return vhost ? h("button.link", { title: `In vhost ${spelled(vhost)}`, onclick: () => explain(vhost, name) }, spelled(name)) : h("span", name);
}

/** Shows a queue's nodes, marking those that are down, those that are leaving and those that are still to vote. */
export function members(q) {
  return [...new Set([...q.voters, ...q.learners, ...q.desired])].map((node) => {
    const [tone, title] = q.down?.includes(node) ? ["down", "down"] : !q.desired.includes(node) ? ["draining", "leaving"] : q.voters.includes(node) ? ["", "voter"] : ["gaining", "joining"];
    return h(`span.member.${tone}.${node === q.leader ? "leader" : ""}`, { title }, node);
  });
}

export function explain(vhost, name) {
  const title = placed({ vhost, name });
  openFor(title, api(`GET v1/explain?${new URLSearchParams({ vhost, queue: name })}`), ({ queue, copies, next, recent }) => open(title, [
    h("p", h(`span.pill.${queue.state}`, queue.state), " ", members(queue), " ", queue.reason),
    next && h("p", h("b", "Next: "), next),
    table(["Node", "Rack", "Role", "Desired", "#Term", "#Last entry", "#Lag"], copies.map((c) => [
      c.down ? h("span.member.down", c.node) : c.node, rackName(c), c.role, c.desired ? "yes" : "no", ...(c.answered ? [c.term, c.last_index, c.lag].map(number) : ["", "", c.down ? "node is down" : "no answer"]),
    ])),
    recent.length > 0 && table(["Recently", ""], recent.map((e) => [clock(Date.parse(e.time)), e.text])),
  ]));
}
