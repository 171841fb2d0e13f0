// Logs through a Node.js logging library. Arguments: node_modules directory, library, server URL, index name, line count.
const { once } = require("node:events");

/** @typedef {{modules: string, url: string, index: string, lineCount: number}} Options */

/** @param {Options} options */
async function logWithPino({ modules, url, index, lineCount }) {
  const stream = require(`${modules}/pino-elasticsearch`)({ node: url, index, esVersion: 8, opType: "create", flushBytes: 20_000 });
  stream.on("insertError", (error) => {
    throw error;
  });
  const logger = require(`${modules}/pino`)(stream);
  for (let number = 0; number < lineCount; number++) {
    logger.info({ number }, `line ${number}`);
  }
  stream.end();
  await once(stream, "insert");
}

/** @param {Options} options */
async function logWithWinston({ modules, url, index, lineCount }) {
  const { ElasticsearchTransport } = require(`${modules}/winston-elasticsearch`);
  const transport = new ElasticsearchTransport({ clientOpts: { node: url }, index, dataStream: true, flushInterval: 100 });
  const logger = require(`${modules}/winston`).createLogger({ transports: [transport] });
  logger.on("error", (error) => {
    throw error;
  });
  for (let number = 0; number < lineCount; number++) {
    logger.info(`line ${number}`, { number });
  }
}

const [modules, library, url, index, lineCount] = process.argv.slice(2);
(library === "pino" ? logWithPino : logWithWinston)({ modules, url, index, lineCount: Number(lineCount) });
