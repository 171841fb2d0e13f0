// Logs each line of the standard input with the default options. Usage: node winston-shipper.cjs URL INDEX
const readline = require("node:readline");
const { ElasticsearchTransport } = require("winston-elasticsearch");

/** @type {string[]} */
const [node, index] = process.argv.slice(2);
const transport = new ElasticsearchTransport({ clientOpts: { node }, index });
const logger = require("winston").createLogger({ transports: [transport] }).on("error", console.error);
readline.createInterface(process.stdin).on("line", (/** @type {string} */ line) => logger.info(line));
