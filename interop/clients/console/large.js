// An operator finds a backlog among many busy queues, and retires rack r4, one of whose nodes is dead.
// It needs CONSOLE_URL, with an administrator's login, QUEUES, which counts them, and BACKLOG, which names the deepest.
// It prints how long each step took, and leaves pictures in SCREENSHOTS, if that is set.

const assert = require("node:assert/strict");
const { execFileSync } = require("node:child_process");
const { chromium } = require("playwright-core");

const { CONSOLE_URL, QUEUES, BACKLOG, SCREENSHOTS } = process.env;
const all = Number(QUEUES).toLocaleString("en-US");
const PATIENCE_MS = 90_000, DRAIN_PATIENCE_MS = 600_000;
const ELEMENTS_MAX = 2000; // however many queues there are
let page;

const click = (name) => page.getByRole("button", { name, exact: true }).click();
const visit = (name) => page.getByRole("link", { name, exact: true }).click();
const see = (text, timeout) => page.getByText(text).filter({ visible: true }).first().waitFor({ timeout });
const firstQueueIs = (name) => page.locator("tbody tr:first-child a").filter({ hasText: name }).waitFor();

const steps = {
  async login() {
    await page.goto(CONSOLE_URL);
    await see(all);
  },
  async deepest() {
    await visit("Queues");
    await see(`1–25 of ${all}`);
    await firstQueueIs(BACKLOG);
  },
  async busiest() {
    await click("Out/s");
    await firstQueueIs(/-000000$/);
  },
  async last() {
    await click("Queue");
    await click("Queue ↑");
    await firstQueueIs(String(QUEUES - 1).padStart(6, "0"));
    await click("Next page");
    await see(`26–50 of ${all}`);
  },
  async oldest() {
    await click("Oldest");
    await firstQueueIs(BACKLOG);
  },
  async search() {
    await page.getByLabel("Search Queues").fill(BACKLOG.toUpperCase());
    await see("1–1 of 1");
  },
  async queue() {
    await visit(BACKLOG);
    await see("nobody takes these messages");
    await see("(default)");
    await click("Look at");
    await page.locator(".message").nth(9).waitFor();
  },
  async connections() {
    await visit("Connections");
    await see(/^1–\d+ of /);
  },
  async drops() {
    await visit("Drops");
    await see("This lacks what was counted by");
  },
  async loudest() {
    await visit("Busiest");
    await page.getByRole("button", { name: "Close…" }).nth(1).waitFor();
  },
  async preview() {
    await visit("Cluster");
    await page.locator(".rack", { hasText: "r4" }).getByRole("button", { name: "Drain…" }).click();
    await see("Nothing would block it.");
  },
  async draining() {
    await page.getByLabel("To confirm").fill("r4");
    await click("Start the drain");
    await see(/^([3-9]\d|100)%$|^Converged$/, DRAIN_PATIENCE_MS);
  },
  async drained() {
    await see("Converged", DRAIN_PATIENCE_MS);
    await page.locator(".node.drained").first().waitFor();
  },
  async record() {
    await page.reload();
    await see(/^The (drain|repair) of /);
    await page.locator(".record .trace").nth(1).waitFor();
    await page.locator(".record").scrollIntoViewIfNeeded();
  },
  async afterwards() {
    await visit("Queues");
    await page.getByLabel("Search Queues").fill("");
    await see(`1–25 of ${all}`);
    await firstQueueIs(BACKLOG);
  },
};

(async () => {
  const browser = await chromium.launch({ executablePath: execFileSync("which", ["chromium"]).toString().trim() });
  const context = await browser.newContext({ viewport: { width: 1360, height: 740 }, deviceScaleFactor: 1.5 }), errors = [];
  context.on("weberror", (e) => errors.push(e.error())).setDefaultTimeout(PATIENCE_MS);
  page = await context.newPage();
  for (const [name, step] of Object.entries(steps)) {
    const began = Date.now();
    await step();
    const tookMs = Date.now() - began;
    if (SCREENSHOTS) await page.screenshot({ path: `${SCREENSHOTS}/large-${name}.png` });
    const elements = await page.locator("*").count();
    console.log(`${name}: ${tookMs} ms, ${elements} elements`);
    assert.ok(elements <= ELEMENTS_MAX);
    assert.deepEqual(errors, []);
  }
  await browser.close();
})().catch(async (error) => {
  console.error(error, "\nThe page says:\n", await page?.locator("body").innerText());
  process.exit(1);
});
