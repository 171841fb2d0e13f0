// Renders GET /_cluster/overview.
import { createElement, fetchJson, formatNumber, getElement, updateChildren, updateText } from "./page.js";

/**
 * @typedef {{writes_per_second: number, documents: number, uncounted_shards: number, store_bytes: number,
 *   checkpoint_lag: number}} Totals
 */
/** @typedef {Totals & {name: string, rack: string, state: string, since: number, disk: string, copies: number}} NodeRow */
/** @typedef {Totals & {name: string, shards: string[]}} IndexRow */
/** @typedef {{shard: string, status: string, explanation: string, copies: {node: string, explanation: string}[]}} Problem */
/**
 * @typedef {{shard: string, node: string, mode: string, operations: number, file_bytes: number, total_file_bytes: number,
 *   progress: number, duration_millis: number}} Recovery
 */
/**
 * @typedef {Totals & {cluster_name: string, status: string, copies: number, in_sync_copies: number, nodes: NodeRow[],
 *   indices: IndexRow[], unhealthy_shards: Problem[], recovery_count: number, recoveries: Recovery[],
 *   finished_recovery_count: number, finished_recoveries: Recovery[],
 *   unhealthy_shard_groups: {status: string, explanation: string, shards: string[]}[]}} Overview
 */

const REFRESH_INTERVAL_MILLIS = 2000;
/** Longer than the server waits for the quorum and for the statistics of a silent node. */
const REQUEST_TIMEOUT_MILLIS = 8000;
const STATUSES = ["red", "yellow", "green"];
const compareNames = new Intl.Collator("en", { numeric: true }).compare;
let updateTimeMillis = 0;

/** @param {number} bytes @returns {string} */
function formatBytes(bytes) {
  const exponent = Math.floor(Math.log2(Math.max(bytes, 1)) / 10);
  return `${(bytes / 1024 ** exponent).toFixed(1)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB"][exponent]}`;
}

/** @param {Totals} totals @returns {string} */
function formatDocumentCount(totals) {
  const count = formatNumber(totals.documents);
  return totals.uncounted_shards ? `${count} (shards not counted: ${formatNumber(totals.uncounted_shards)})` : count;
}

/** @param {string[]} statuses @returns {string} */
function formatStatusCounts(statuses) {
  const groups = Map.groupBy(statuses, (status) => status);
  return STATUSES.filter((status) => groups.has(status))
    .map((status) => `${formatNumber(groups.get(status).length)} ${status}`).join(", ") || "none";
}

/** @param {NodeRow[]} nodes @returns {string} */
function formatPresentCount(nodes) {
  return `${nodes.filter((node) => node.state !== "absent").length} / ${nodes.length}`;
}

/** @param {IndexRow} index @returns {string} */
function getIndexStatus(index) {
  return STATUSES.find((status) => index.shards.includes(status));
}

/** @param {string} id @param {string[]} headings @param {(Node|string)[][]} rows */
function renderTable(id, headings, rows) {
  const createCell = (/** @type {Node|string} */ content, /** @type {number} */ column) => {
    const cell = createElement("td", {}, [content]);
    cell.dataset.heading = headings[column];
    return cell;
  };
  updateChildren(getElement(id), rows.length === 0 ? [] : [
    createElement("tr", {}, headings.map((heading) => createElement("th", { scope: "col" }, [heading]))),
    ...rows.map((cells) => createElement("tr", {}, cells.map(createCell))),
  ]);
}

/** @param {string[]} classNames @param {string} summary @returns {HTMLElement} */
function createMarkers(classNames, summary) {
  return createElement("div", { className: "markers" }, [
    ...classNames.map((className) => createElement("i", { className })),
    createElement("span", {}, [summary]),
  ]);
}

/** @param {string} className @param {string} text @param {Node[]} [details] @returns {HTMLElement} */
function createProblem(className, text, details = []) {
  return createElement("li", {}, [createElement("i", { className }), text, ...details]);
}

/** @param {Overview} overview */
function renderProblems(overview) {
  const problems = [
    ...overview.nodes.filter((node) => node.state === "absent").map((node) =>
      createProblem("absent", `Node ${node.name} in rack ${node.rack} is absent since ${new Date(node.since).toLocaleString()}`)),
    ...overview.nodes.filter((node) => node.disk !== "normal").map((node) =>
      createProblem("yellow", `The disk of node ${node.name} is ${node.disk.replaceAll("_", " ")}`)),
    ...overview.unhealthy_shards.map((shard) => createProblem(shard.status, `${shard.shard} is ${shard.status}: ${shard.explanation}`, [
      createElement("ul", {}, shard.copies.map((copy) => createElement("li", {}, [`${copy.node}: ${copy.explanation}`]))),
    ])),
  ];
  for (const group of overview.unhealthy_shard_groups) {
    problems.push(createProblem(group.status, `${formatNumber(group.shards.length)} more shards are ${group.status}: ${group.explanation}`, [
      createElement("ul", {}, [createElement("li", {}, [group.shards.join(", ")])]),
    ]));
  }
  getElement("problem-section").hidden = problems.length === 0;
  updateChildren(getElement("problems"), problems);
}

/** @param {NodeRow[]} nodes */
function renderNodes(nodes) {
  nodes.sort((first, second) => compareNames(first.rack, second.rack) || compareNames(first.name, second.name));
  renderTable("racks", ["Rack", "Nodes"], [...Map.groupBy(nodes, (node) => node.rack)].map(([rack, members]) => [
    rack,
    createMarkers(members.map((node) => node.state), `${formatPresentCount(members)} present`),
  ]));
  renderTable("nodes", ["Node", "State", "Copies", "Writes/s", "Lag", "Size"], nodes.map((node) => [
    node.name,
    node.state,
    formatNumber(node.copies),
    formatNumber(node.writes_per_second),
    formatNumber(node.checkpoint_lag),
    formatBytes(node.store_bytes),
  ]));
}

/** @param {IndexRow[]} indices */
function renderIndices(indices) {
  indices.sort((first, second) => STATUSES.indexOf(getIndexStatus(first)) - STATUSES.indexOf(getIndexStatus(second))
    || compareNames(first.name, second.name));
  renderTable("indices", ["Index", "Shards", "Documents", "Writes/s", "Lag", "Size"], indices.map((index) => [
    createElement("a", { href: `/_ui/logs?${new URLSearchParams({ index: index.name })}` }, [index.name]),
    createMarkers(index.shards, formatStatusCounts(index.shards)),
    formatDocumentCount(index),
    formatNumber(index.writes_per_second),
    formatNumber(index.checkpoint_lag),
    formatBytes(index.store_bytes),
  ]));
}

/** @param {Overview} overview */
function renderRecoveries(overview) {
  updateText("recovery-summary", `${formatNumber(overview.recovery_count)} copies are catching up. `
    + `${formatNumber(overview.finished_recovery_count)} finished in the last five minutes.`);
  const createRow = (/** @type {Recovery} */ recovery, /** @type {Node|string} */ progress) => [
    recovery.shard,
    recovery.node,
    `${formatNumber(recovery.operations)} operations` + (recovery.mode === "files"
      ? `, ${formatBytes(recovery.file_bytes)} of ${formatBytes(recovery.total_file_bytes)} in files` : ""),
    progress,
  ];
  renderTable("recoveries", ["Shard", "Node", "Received", "Progress"], [
    ...overview.recoveries.map((recovery) => createRow(recovery, createElement("progress", { value: recovery.progress }))),
    ...overview.finished_recoveries.map((recovery) => createRow(recovery, `done in ${formatNumber(recovery.duration_millis)} ms`)),
  ]);
}

/** @param {Overview} overview */
function renderOverview(overview) {
  const shardStatuses = overview.indices.flatMap((index) => index.shards);
  updateText("cluster-name", overview.cluster_name);
  updateChildren(getElement("totals"), Object.entries({
    Shards: formatStatusCounts(shardStatuses),
    Indices: formatStatusCounts(overview.indices.map(getIndexStatus)),
    "Nodes present": formatPresentCount(overview.nodes),
    "Copies in sync": `${formatNumber(overview.in_sync_copies)} / ${formatNumber(overview.copies)}`,
    "Writes per second": formatNumber(overview.writes_per_second),
    "Largest lag, in operations": formatNumber(overview.checkpoint_lag),
    Documents: formatDocumentCount(overview),
    "Size of all copies": formatBytes(overview.store_bytes),
  }).map(([label, value]) => createElement("div", {}, [createElement("dt", {}, [label]), createElement("dd", {}, [value])])));
  renderProblems(overview);
  renderNodes(overview.nodes);
  renderIndices(overview.indices);
  renderRecoveries(overview);
}

/** @param {string} status @param {string} errorText */
function renderStatus(status, errorText) {
  getElement("status").className = status;
  updateText("status", status);
  updateText("error", errorText);
  updateText("update-time", updateTimeMillis ? `Last update ${new Date(updateTimeMillis).toLocaleTimeString()}` : "");
  document.title = `${status} - seqstore`;
  document.body.classList.toggle("stale", status === "unknown");
}

/** @returns {Promise<void>} */
async function refreshPage() {
  try {
    const overview = await fetchJson("/_cluster/overview", REQUEST_TIMEOUT_MILLIS);
    renderOverview(overview);
    updateTimeMillis = Date.now();
    renderStatus(overview.status, "");
  } catch (error) {
    renderStatus("unknown", `Not current: ${error.message}`);
  }
  setTimeout(refreshPage, REFRESH_INTERVAL_MILLIS);
}

// A browser suspends the timers of a hidden page, so what it shows on its return can be old.
document.addEventListener("visibilitychange", () => {
  if (Date.now() - updateTimeMillis > REFRESH_INTERVAL_MILLIS + REQUEST_TIMEOUT_MILLIS) {
    renderStatus("unknown", "");
  }
});
refreshPage();
