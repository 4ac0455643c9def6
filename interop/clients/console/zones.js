// An operator looks at four zones, each of which has a rack r1, and retires zone z4.

const { click, open, page, picture, play, see } = require("./browser.js");

play(async function retireAZone() {
  const zone = page.locator(".zone", { hasText: "Zone z4" });
  await open("");
  await see("in 4 racks of 4 zones");
  await click("Drain…", page.locator(".rack").first());
  await see("Drain rack z1/r1");
  await see("z2/r1");
  await page.keyboard.press("Escape");

  await click("Drain…", zone);
  await see("Drain zone z4");
  await page.getByLabel("To confirm").fill("z4");
  await click("Start the drain");
  await see("Undrain", zone);
  await page.locator(".node.drained", { hasText: "n4" }).waitFor();
  await picture("zones");
});
