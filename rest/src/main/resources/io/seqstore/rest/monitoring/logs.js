// Searches through the public API, so the viewer's own privileges apply. The form's values are the page's query string.
import { createElement, fetchJson, formatNumber, getElement, updateText } from "./page.js";

/** @typedef {{index: string, query: string, from: string, to: string, time_field: string}} Search */
/** @typedef {{key: number, doc_count: number}} Bucket */

const LINE_COUNT = 200;
const MAX_BUCKET_COUNT = 100;
const REQUEST_TIMEOUT_MILLIS = 60_000;
const INTERVALS_SECONDS = [1, 5, 10, 30, 60, 300, 600, 1800, 3600, 10_800, 43_200, 86_400];

/** @param {Search} search @returns {object} */
function createQuery(search) {
  const filter = [];
  if (search.query.trim()) {
    filter.push({ query_string: { query: search.query, default_operator: "and" } });
  }
  if (search.from || search.to) {
    filter.push({ range: { [search.time_field]: { gte: search.from || undefined, lte: search.to || undefined } } });
  }
  return { bool: { filter } };
}

/** @param {Search} search @param {object} body @returns {Promise<any>} */
function sendSearch(search, body) {
  const path = `/${encodeURIComponent(search.index)}/_search?allow_partial_search_results=false`;
  return fetchJson(path, REQUEST_TIMEOUT_MILLIS, { query: createQuery(search), ...body });
}

/** @param {Search} search @param {number} startMillis @param {number} endMillis @returns {Promise<void>} */
async function renderHistogram(search, startMillis, endMillis) {
  const minimumSeconds = (endMillis - startMillis) / 1000 / MAX_BUCKET_COUNT;
  const seconds = INTERVALS_SECONDS.find((interval) => interval >= minimumSeconds) ?? Math.ceil(minimumSeconds);
  const aggs = { counts: { date_histogram: { field: search.time_field, fixed_interval: `${seconds}s` } } };
  /** @type {Bucket[]} */
  const buckets = (await sendSearch(search, { size: 0, aggs })).aggregations.counts.buckets;
  const maxCount = Math.max(1, ...buckets.map((bucket) => bucket.doc_count));
  const description = `Up to ${formatNumber(maxCount)} lines per ${formatNumber(seconds)} s`;
  getElement("histogram").ariaLabel = description;
  getElement("histogram").append(...buckets.map((bucket) => {
    const bar = createElement("div", { title: `${new Date(bucket.key).toISOString()}: ${formatNumber(bucket.doc_count)}` });
    bar.style.height = bucket.doc_count ? `max(1px, ${100 * bucket.doc_count / maxCount}%)` : "0";
    return bar;
  }));
  getElement("histogram-axis").append(...[new Date(startMillis).toISOString(), description, new Date(endMillis).toISOString()]
    .map((text) => createElement("span", {}, [text])));
}

/** @param {{_source: object, fields?: object}} hit @param {string} timeField @returns {HTMLElement} */
function createLine(hit, timeField) {
  const message = typeof hit._source.message === "string" ? hit._source.message : JSON.stringify(hit._source);
  return createElement("details", {}, [
    createElement("summary", {}, [createElement("time", {}, [String(hit.fields?.[timeField]?.[0] ?? "")]), message]),
    createElement("pre", {}, [JSON.stringify(hit._source, null, 2)]),
  ]);
}

/** @param {Search} search @returns {Promise<void>} */
async function renderResults(search) {
  const field = search.time_field;
  const response = await sendSearch(search, {
    size: LINE_COUNT,
    track_total_hits: true,
    sort: [{ [field]: { order: "desc", unmapped_type: "date" } }],
    fields: [field],
    aggs: { times: { stats: { field } } },
  });
  const { hits, total } = response.hits;
  updateText("summary", `${formatNumber(total.value)} lines` + (total.value > hits.length ? `, the newest ${hits.length} shown` : ""));
  getElement("lines").append(...hits.map((hit) => createLine(hit, field)));
  getElement("results").hidden = false;
  const times = response.aggregations?.times;
  getElement("histogram").hidden = !times?.count;
  if (times?.count) {
    await renderHistogram(search, times.min, times.max);
  }
}

const form = /** @type {HTMLFormElement} */ (getElement("search"));
const parameters = new URLSearchParams(location.search);
for (const input of form.querySelectorAll("input")) {
  input.value = parameters.get(input.name) ?? input.value;
}
if (parameters.has("index")) {
  renderResults(/** @type {Search} */ (Object.fromEntries(new FormData(form)))).catch((error) => updateText("error", error.message));
}
