// Renders GET /_cluster/overview. Server text enters the page only as text nodes and attribute values.
"use strict";

/** @typedef {{writes_per_second: number, documents: number, store_bytes: number, checkpoint_lag: number}} Totals */
/** @typedef {Totals & {name: string, rack: string, state: string, disk: string, copies: number}} NodeRow */
/** @typedef {Totals & {name: string, shards: string[]}} IndexRow */
/** @typedef {{shard: string, node: string, mode: string, operations: number, progress: number}} Recovery */
/**
 * @typedef {Totals & {cluster_name: string, status: string, copies: number, in_sync_copies: number,
 *   nodes: NodeRow[], indices: IndexRow[], recovery_count: number, recoveries: Recovery[]}} Overview
 */

const REFRESH_INTERVAL_MILLIS = 2000;
const formatNumber = new Intl.NumberFormat("en").format;
const compareNames = new Intl.Collator("en", { numeric: true }).compare;

/** @param {number} bytes @returns {string} */
function formatBytes(bytes) {
  const exponent = Math.floor(Math.log2(Math.max(bytes, 1)) / 10);
  return `${(bytes / 1024 ** exponent).toFixed(1)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB"][exponent]}`;
}

/** @param {string} tag @param {object} properties @param {(Node|string)[]} [children] @returns {HTMLElement} */
function createElement(tag, properties, children = []) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

/** @param {string} id @param {string[]} headings @param {(Node|string)[][]} rows */
function renderTable(id, headings, rows) {
  const tableRows = (rows.length ? [headings, ...rows] : []).map((cells, index) =>
    createElement("tr", {}, cells.map((cell) => createElement(index ? "td" : "th", {}, [cell]))));
  document.getElementById(id).replaceChildren(...tableRows);
}

/** @param {{className: string, title: string}[]} cells @returns {HTMLElement} */
function createCells(cells) {
  return createElement("div", { className: "cells" }, cells.map((cell) => createElement("i", cell)));
}

/** @param {NodeRow[]} nodes @returns {string} */
function formatPresentCount(nodes) {
  return `${nodes.filter((node) => node.state !== "absent").length} / ${nodes.length}`;
}

/** @param {NodeRow[]} nodes */
function renderRacks(nodes) {
  nodes.sort((first, second) => compareNames(first.rack, second.rack) || compareNames(first.name, second.name));
  renderTable("racks", ["Rack", "Present", "Nodes"], [...Map.groupBy(nodes, (node) => node.rack)].map(([rack, members]) => [
    rack,
    formatPresentCount(members),
    createCells(members.map((node) => ({
      className: node.state,
      title: `${node.name}: ${node.state}, ${node.copies} copies, ${formatNumber(node.writes_per_second)} writes/s, `
        + `lag ${formatNumber(node.checkpoint_lag)}, ${formatBytes(node.store_bytes)}, disk ${node.disk}`,
    }))),
  ]));
}

/** @param {IndexRow[]} indices */
function renderIndices(indices) {
  const getSeverity = (/** @type {IndexRow} */ index) => 2 * index.shards.includes("red") + index.shards.includes("yellow");
  indices.sort((first, second) => getSeverity(second) - getSeverity(first) || compareNames(first.name, second.name));
  renderTable("indices", ["Index", "Documents", "Writes/s", "Lag", "Size", "Shards"], indices.map((index) => [
    index.name,
    formatNumber(index.documents),
    formatNumber(index.writes_per_second),
    formatNumber(index.checkpoint_lag),
    formatBytes(index.store_bytes),
    createCells(index.shards.map((status, shardNumber) => ({ className: status, title: `shard ${shardNumber}: ${status}` }))),
  ]));
}

/** @param {Overview} overview */
function renderOverview(overview) {
  document.getElementById("cluster-name").textContent = overview.cluster_name;
  Object.assign(document.getElementById("status"), { textContent: overview.status, className: overview.status });
  document.getElementById("totals").replaceChildren(...Object.entries({
    "Writes per second": formatNumber(overview.writes_per_second),
    "Nodes present": formatPresentCount(overview.nodes),
    "Copies in sync": `${formatNumber(overview.in_sync_copies)} / ${formatNumber(overview.copies)}`,
    "Largest checkpoint lag": `${formatNumber(overview.checkpoint_lag)} ops`,
    Documents: formatNumber(overview.documents),
    "Size of all copies": formatBytes(overview.store_bytes),
  }).map(([label, value]) => createElement("div", {}, [createElement("dt", {}, [label]), createElement("dd", {}, [value])])));
  renderRacks(overview.nodes);
  renderIndices(overview.indices);
  document.getElementById("recovery-summary").textContent = `${formatNumber(overview.recovery_count)} copies are catching up`;
  renderTable("recoveries", ["Shard", "Node", "Mode", "Operations", "Progress"], overview.recoveries.map((recovery) => [
    recovery.shard,
    recovery.node,
    recovery.mode,
    formatNumber(recovery.operations),
    createElement("progress", { value: recovery.progress }),
  ]));
}

/** @returns {Promise<void>} */
async function refreshPage() {
  let errorText = "";
  try {
    const response = await fetch(`${location.origin}/_cluster/overview`);
    const body = await response.json();
    if (!response.ok) {
      throw new Error(body.error.reason);
    }
    renderOverview(body);
  } catch (error) {
    errorText = `Not current: ${error.message}`;
  }
  document.getElementById("error").textContent = errorText;
  document.body.classList.toggle("stale", errorText !== "");
  setTimeout(refreshPage, REFRESH_INTERVAL_MILLIS);
}

refreshPage();
