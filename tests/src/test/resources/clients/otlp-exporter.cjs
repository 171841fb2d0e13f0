// Usage: node otlp-exporter.cjs NODE_MODULES proto|http URL SERVICE. Logs each line of the input, and exits 1 if an export fails.
const [modulesDirectory, encoding, url, serviceName] = process.argv.slice(2);
const loadModule = (name) => require(require.resolve(`@opentelemetry/${name}`, { paths: [modulesDirectory] }));
const { LoggerProvider, BatchLogRecordProcessor } = loadModule("sdk-logs");
const { OTLPLogExporter } = loadModule(`exporter-logs-otlp-${encoding}`);

loadModule("core").setGlobalErrorHandler((error) => {
  console.error(error);
  process.exit(1);
});
const exporter = new OTLPLogExporter({ url, compression: "gzip" });
const provider = new LoggerProvider({
  resource: loadModule("resources").resourceFromAttributes({ "service.name": serviceName, "data_stream.dataset": "restart" }),
  processors: [new BatchLogRecordProcessor({ exporter, scheduledDelayMillis: 50, maxQueueSize: 100_000 })],
});
const logger = provider.getLogger("test");
require("node:readline")
  .createInterface({ input: process.stdin })
  .on("line", (line) => logger.emit({ severityText: "ERROR", body: `payment ${line} failed`, attributes: { number: Number(line) } }))
  .on("close", () => provider.shutdown());
