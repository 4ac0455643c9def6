// Logs in, opens the page that the address names, and refreshes it while it is in view.

import { $, api, failure, h, login, show } from "./common.js";
import { accessPage } from "./access.js";
import { clusterPage, refreshStatus } from "./cluster.js";
import { connectionsPage } from "./connections.js";
import { exchangesPage } from "./exchanges.js";
import { policiesPage } from "./policies.js";
import { queuePage } from "./queue.js";
import { queuesPage } from "./queues.js";

const STATUS_MS = 1000;
const STATUS_MOVING_MS = 500;
const PAGE_MS = 3000; // a list costs the metadata leader a pass over its queues
const REST_FACTOR = 10; // a slow answer comes from a large or busy cluster, which is then asked less often

// A page draws itself into an element, and returns what refreshes it. That is told whether
// the user has just opened or changed something, and may otherwise leave out what seldom changes.
const PAGES = {
  cluster: clusterPage, queues: queuesPage, queue: queuePage, exchanges: exchangesPage,
  connections: connectionsPage, policies: policiesPage, access: accessPage,
};

let may = {};
let refreshPage = async () => {};

function openPage() {
  const [asked, query] = location.hash.slice(1).split("?");
  const allowed = Object.hasOwn(PAGES, asked) && (asked !== "cluster" || may.monitor);
  const name = allowed ? asked : may.monitor ? "cluster" : "queues";
  for (const link of document.querySelectorAll("nav a")) link.ariaCurrent = link.hash.startsWith(`#${name}`);
  $("dialog").close();
  $("cluster").hidden = true;
  $("page").replaceChildren();
  refreshPage = PAGES[name]($("page"), Object.fromEntries(new URLSearchParams(query)));
  refresh(true);
  if (name === "cluster") refreshStatus();
}

async function refresh(whole) {
  const mine = refreshPage;
  const error = await mine(whole).then(() => null, (error) => error);
  if (mine === refreshPage) show($("problem"), error && failure(error));
}

/** Calls step for as long as the user is logged in, and not while the tab is hidden. It returns the pause. */
async function repeat(step, pauseMs = 0) {
  for (;;) {
    await new Promise((resume) => setTimeout(resume, pauseMs));
    if (document.hidden) await new Promise((resume) => document.addEventListener("visibilitychange", resume, { once: true }));
    pauseMs = await step();
  }
}

async function listVHosts() {
  const vhosts = await api("GET api/vhosts?columns=name").catch(() => null); // The page reports a failure.
  const chosen = $("vhost").value, all = $("vhost").options[0];
  if (!vhosts) return;
  $("vhost").replaceChildren(all, ...vhosts.map(({ name }) => h("option", { value: name, selected: name === chosen }, name)));
}

async function enter() {
  const { name, tags } = await api("GET api/whoami");
  const any = (...wanted) => ["administrator", ...wanted].some((tag) => tags.includes(tag));
  may = { admin: any(), monitor: any("monitoring"), manage: any("management", "policymaker"), policy: any("policymaker") };
  if (!may.monitor && !may.manage) throw new Error(`The console takes the tag management, monitoring or administrator, which ${name} lacks.`);
  for (const [what, allowed] of Object.entries(may)) document.body.classList.toggle(`may-${what}`, allowed);
  show($("user"), may.manage ? name : `${name} (read only)`);
  $("login").reset();
  $("login").hidden = true;
  $("header").hidden = false;

  addEventListener("refused", logOut); // The password has changed, or the user is gone.
  addEventListener("changed", () => Promise.all([refresh(true), listVHosts()]));
  onhashchange = $("vhost").onchange = openPage;
  openPage();
  listVHosts();
  if (may.monitor) repeat(async () => ((await refreshStatus()) && !$("cluster").hidden ? STATUS_MOVING_MS : STATUS_MS));
  repeat(async () => {
    const began = Date.now();
    await Promise.all([refresh(false), $("vhost").length === 1 && listVHosts()]);
    return Math.max(PAGE_MS, Math.min(REST_FACTOR * (Date.now() - began), REST_FACTOR * PAGE_MS));
  }, PAGE_MS);
}

function askForLogin(error) {
  login.forget();
  $("login").hidden = false;
  $("name").focus();
  show($("refusal"), error && failure(error));
}

/** Loads the page anew, so that nothing that the user saw is left in it. */
function logOut() {
  login.forget();
  location.replace(location.origin + location.pathname);
}

$("logout").onclick = logOut;
$("login").onsubmit = (event) => {
  event.preventDefault();
  login.save($("name").value, $("password").value);
  enter().catch(askForLogin);
};

const address = new URL(document.URL); // It may be a DROVER_URL.
if (address.password) login.save(decodeURIComponent(address.username), decodeURIComponent(address.password));
if (login.exists()) enter().catch(askForLogin);
else askForLogin();
