// Logs each line of the standard input with the default options. Usage: node pino-shipper.cjs URL INDEX
const readline = require("node:readline");

/** @type {string[]} */
const [node, index] = process.argv.slice(2);
const stream = require("pino-elasticsearch")({ node, index });
const logger = require("pino")(stream);
readline.createInterface(process.stdin).on("line", (/** @type {string} */ line) => logger.info(line));
