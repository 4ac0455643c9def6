// Logs in, opens the page that the address names, and refreshes it while it is in view.

import { accessPage } from "./access.js";
import { pageAge, statusAge } from "./age.js";
import { api, login } from "./api.js";
import { busiestPage } from "./busiest.js";
import { $, failure, h, show, spelled } from "./common.js";
import { clusterPage, refreshStatus } from "./cluster.js";
import { connectionsPage } from "./connections.js";
import { dropsPage } from "./drops.js";
import { exchangesPage } from "./exchanges.js";
import { policiesPage } from "./policies.js";
import { queuePage } from "./queue.js";
import { queuesPage } from "./queues.js";
import { signOn } from "./signon.js";

const PAGE_MS = 3000; // a list costs the metadata leader a pass over its queues
const REST_FACTOR = 10; // a slow answer comes from a large or busy cluster, which is then asked less often

// A page draws itself into an element, and returns what refreshes it. That is told whether
// the user has just opened or changed something, and may otherwise leave out what seldom changes.
const PAGES = {
  cluster: clusterPage, queues: queuesPage, queue: queuePage, exchanges: exchangesPage,
  connections: connectionsPage, drops: dropsPage, busiest: busiestPage, policies: policiesPage, access: accessPage,
};

let may = {};
let pagePauseMs = PAGE_MS;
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
  pageAge.reset();
  refresh(true);
  if (name === "cluster") refreshStatus();
}

async function refresh(whole) {
  const mine = refreshPage, began = Date.now();
  const error = await mine(whole).then(() => null, (error) => error);
  if (mine !== refreshPage) return;
  if (!whole) pagePauseMs = Math.max(PAGE_MS, REST_FACTOR * Math.min(Date.now() - began, PAGE_MS));
  show($("problem"), error && failure(error));
  if (error) pageAge.failed();
  else pageAge.heard(pagePauseMs);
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
  const listed = [...$("vhost").options].slice(1).map((option) => option.value);
  // A vhost that has gone stays chosen, or the page would turn to all of them unasked.
  const names = [...new Set([...(vhosts ?? []).map(({ name }) => name), chosen])].filter(Boolean);
  if (!vhosts || JSON.stringify(names) === JSON.stringify(listed)) return;
  $("vhost").replaceChildren(all, ...names.map((name) => h("option", { value: name, selected: name === chosen }, spelled(name))));
}

async function enter() {
  if (!JSON.rawJSON) throw new Error("This browser would round large numbers. The console needs Chrome 123, Firefox 135, Safari 18.4 or a later one.");
  const { name, tags } = await api("GET api/whoami");
  const any = (...wanted) => ["administrator", ...wanted].some((tag) => tags.includes(tag));
  may = { admin: any(), monitor: any("monitoring"), manage: any("management", "policymaker"), policy: any("policymaker") };
  if (!may.monitor && !may.manage) throw new Error(`The console takes the tag management, monitoring or administrator, which ${name} lacks.`);
  for (const [what, allowed] of Object.entries(may)) document.body.classList.toggle(`may-${what}`, allowed);
  show($("user"), may.manage ? name : `${name} (read only)`);
  $("login").reset();
  $("login").hidden = true;
  $("header").hidden = false;

  addEventListener("refused", () => login.exists() && logOut()); // The password has changed, the user is gone, or the token has expired.
  addEventListener("changed", () => Promise.all([refresh(true), listVHosts()]));
  if (sessionStorage.vhost) $("vhost").append(h("option", { value: sessionStorage.vhost, selected: true }, spelled(sessionStorage.vhost)));
  onhashchange = openPage;
  $("vhost").onchange = () => {
    sessionStorage.vhost = $("vhost").value; // for a reload
    openPage();
  };
  openPage();
  listVHosts();
  if (may.monitor) {
    statusAge.reset();
    repeat(refreshStatus);
  }
  repeat(async () => {
    await Promise.all([refresh(false), listVHosts()]);
    return pagePauseMs;
  }, PAGE_MS);
}

function askForLogin(error) {
  login.forget();
  $("login").hidden = false;
  $("name").focus();
  signOn.isOffered().then((offered) => ($("sign-on").hidden = !offered));
  show($("refusal"), error && failure(error));
}

/** Loads the page anew, so that nothing that the user saw is left in it. */
function logOut(next = location.origin + location.pathname) {
  login.forget();
  location.replace(next);
}

$("logout").onclick = () => logOut(signOn.exit());
$("sign-on").onclick = () => signOn.begin().catch(askForLogin);
$("login").onsubmit = (event) => {
  event.preventDefault();
  login.save($("name").value, $("password").value);
  $("log-in").disabled = true; // A late refusal would forget the next attempt's login.
  enter().catch(askForLogin).finally(() => ($("log-in").disabled = false));
};

const address = new URL(document.URL); // It may be a DROVER_URL.
if (address.password) login.save(decodeURIComponent(address.username), decodeURIComponent(address.password));
signOn.finish().then(() => (login.exists() ? enter() : askForLogin())).catch(askForLogin);
