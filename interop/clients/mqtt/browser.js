// A page with MQTT.js leaves one node, and finds its command at another. WEB_MQTT_URLS has three nodes.

const assert = require("node:assert/strict");
const { execFileSync } = require("node:child_process");
const path = require("node:path");
const { chromium } = require("playwright-core");

/** Runs in the page. */
async function scene(urls) {
  const { mqtt } = globalThis;
  const connect = (url, options) => mqtt.connect(url, { reconnectPeriod: 0, ...options });
  const next = (client, event) => new Promise((resolve, reject) => client.once(event, (...values) => resolve(values)).once("error", reject));

  const before = connect(urls[0], { clientId: "page", clean: false });
  const [{ qos: granted }] = await before.subscribeAsync("page/cmd", { qos: 1 });
  await before.endAsync();
  const centre = connect(urls[1]);
  await centre.publishAsync("page/cmd", "x".repeat(200000), { qos: 1 });
  await centre.subscribeAsync("page/state", { qos: 1 });

  const after = connect(urls[2], { clientId: "page", clean: false, will: { topic: "page/state", payload: "gone", qos: 1 } });
  const [[{ sessionPresent }], [, command]] = await Promise.all([next(after, "connect"), next(after, "message")]);
  const will = next(centre, "message");
  after.stream.destroy();
  return { granted, sessionPresent, bytes: command.length, will: String((await will)[1]) };
}

async function main() {
  const browser = await chromium.launch({ executablePath: execFileSync("which", ["chromium"]).toString().trim() });
  try {
    const page = await browser.newPage();
    await page.addScriptTag({ path: path.join(process.env.MQTT_LIB, "node/node_modules/mqtt/dist/mqtt.min.js") });
    assert.deepEqual(await page.evaluate(scene, process.env.WEB_MQTT_URLS.split(" ")), { granted: 1, sessionPresent: true, bytes: 200000, will: "gone" });
    console.log("passed");
  } finally {
    await browser.close();
  }
}

main();
