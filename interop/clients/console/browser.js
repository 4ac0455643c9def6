// What the console's tests share. They need CONSOLE_URL, with an administrator's login, and AMQP_URL.
// They leave pictures in SCREENSHOTS, and play only the scenes that match SCENES, if those are set.

const assert = require("node:assert/strict");
const { execFileSync } = require("node:child_process");
const { chromium } = require("playwright-core");

const admin = new URL(process.env.CONSOLE_URL);

let tab;
/** The tab that is in use. */
const page = new Proxy({}, { get: (_, key) => (typeof tab[key] === "function" ? tab[key].bind(tab) : tab[key]) });

/** Goes on in a new tab, and returns the old one. */
async function newTab() {
  const old = tab;
  tab = await old.context().newPage();
  return old;
}

const click = (name, within = page) => within.getByRole("button", { name, exact: true }).click();
const visit = (name) => page.getByRole("link", { name, exact: true }).click();
const see = (text, within = page) => within.getByText(text).filter({ visible: true }).first().waitFor();
const row = (text) => page.getByRole("row").filter({ hasText: text });
const dialog = () => page.getByRole("dialog");
const picture = (name) => process.env.SCREENSHOTS && page.screenshot({ path: `${process.env.SCREENSHOTS}/${name}.png`, fullPage: true });

/** Fills in the open form, by the start of each label, and submits it. */
async function submit(action, fields = {}, outcome) {
  for (const [label, value] of Object.entries(fields)) {
    const field = dialog().getByLabel(new RegExp(`^${label}`));
    await ((await field.evaluate((e) => e.tagName)) === "SELECT" ? field.selectOption(value) : field.fill(value));
  }
  await click(action, dialog());
  if (outcome) {
    await see(outcome, dialog());
    await picture("dialog");
    await dialog().getByRole("button", { name: /^(Close|Cancel)$/ }).click();
  }
  await dialog().waitFor({ state: "hidden" });
}

async function logIn(user, password) {
  await page.getByLabel("User", { exact: true }).fill(user);
  await page.getByLabel("Password").fill(password);
  await click("Log in");
}

/** Calls the API as another administrator would, and returns the answer's text. */
async function api(request, body) {
  const [method, path] = request.split(" ");
  const headers = { "Content-Type": "application/json", Authorization: `Basic ${btoa(`${admin.username}:${decodeURIComponent(admin.password)}`)}` };
  const answer = await fetch(admin.origin + path, { method, headers, body: body && JSON.stringify(body) });
  const text = await answer.text();
  assert.ok(answer.ok, `${request}: ${text}`);
  return text;
}

/** Loads the console anew, logged in, and with no vhost chosen. */
async function open(hash) {
  if (page.url() !== "about:blank") await page.evaluate("sessionStorage.removeItem('vhost')");
  await page.goto("about:blank");
  await page.goto(`${admin.href}#${hash}`);
}

async function play(...scenes) {
  try {
    const browser = await chromium.launch({ executablePath: execFileSync("which", ["chromium"]).toString().trim() });
    const context = await browser.newContext({ viewport: { width: 1400, height: 800 } }), errors = [];
    context.on("weberror", (e) => errors.push(e.error())).on("dialog", (d) => errors.push(d.message()));
    tab = await context.newPage();
    for (const scene of scenes.filter(({ name }) => name.match(process.env.SCENES))) {
      await scene();
      assert.deepEqual(errors, []);
      console.log("done:", scene.name);
    }
    await browser.close();
    process.exit(0);
  } catch (error) {
    console.error(error, "\nThe page says:\n", (await tab?.locator("body").innerText())?.slice(0, 5000));
    await picture("failure");
    process.exit(1);
  }
}

module.exports = { admin, api, click, dialog, logIn, newTab, open, page, picture, play, row, see, submit, visit };
