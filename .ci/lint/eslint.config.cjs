// .ci/lint/run installs the packages, and passes their directory in NODE_PATH.
const js = require("@eslint/js");
const globals = require("globals");

const consolePages = "internal/server/admin/console/static/**";

module.exports = [
  js.configs.recommended,
  { files: [consolePages], languageOptions: { globals: globals.browser } },
  // The other scripts run in Node. Those that drive a browser also hand it functions to run.
  { ignores: [consolePages], languageOptions: { globals: { ...globals.node, ...globals.browser } } },
];
