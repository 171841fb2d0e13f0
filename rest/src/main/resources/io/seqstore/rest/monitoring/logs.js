// Searches through the public API, so the viewer's own privileges apply. The form's values are the page's query string.
import { createElement, fetchJson, formatNumber, getElement, keepNumberText, updateText } from "./page.js";

/** @typedef {{index: string, query: string, from: string, to: string, time_field: string}} Search */
/** @typedef {{key: number, doc_count: number}} Bucket */

const LINE_COUNT = 200;
const MAX_BUCKET_COUNT = 100;
const REQUEST_TIMEOUT_MILLIS = 60_000;
const INTERVALS_SECONDS = [1, 5, 10, 30, 60, 300, 600, 1800, 3600, 10_800, 43_200, 86_400];
const form = /** @type {HTMLFormElement} */ (getElement("search"));
/** The responses of any other search are discarded. @type {Search|undefined} */
let currentSearch;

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

/** @param {Search} search @param {object} body @param {typeof keepNumberText} [reviver] @returns {Promise<any>} */
function sendSearch(search, body, reviver) {
  const path = `/${encodeURIComponent(search.index)}/_search?allow_partial_search_results=false`;
  return fetchJson(path, REQUEST_TIMEOUT_MILLIS, { query: createQuery(search), ...body }, reviver);
}

/** @param {Search} search @param {number} startMillis @param {number} endMillis @returns {Promise<void>} */
async function renderHistogram(search, startMillis, endMillis) {
  const minimumSeconds = (endMillis - startMillis) / 1000 / MAX_BUCKET_COUNT;
  const seconds = INTERVALS_SECONDS.find((interval) => interval >= minimumSeconds) ?? Math.ceil(minimumSeconds);
  const aggs = { counts: { date_histogram: { field: search.time_field, fixed_interval: `${seconds}s` } } };
  /** @type {Bucket[]} */
  const buckets = (await sendSearch(search, { size: 0, aggs })).aggregations.counts.buckets;
  if (search !== currentSearch) {
    return;
  }
  getElement("histogram").hidden = false;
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
  const time = hit.fields?.[timeField]?.[0] ?? "";
  const text = hit._source.message ?? hit._source.body?.text;
  const message = typeof text === "string" ? text : JSON.stringify(hit._source);
  return createElement("details", {}, [
    createElement("summary", {}, [createElement("time", {}, [String(time.rawJSON ?? time)]), message]),
    createElement("pre", {}, [JSON.stringify(hit._source, null, 2)]),
  ]);
}

/** @param {number|{rawJSON: string}} value @returns {number} */
function parseNumber(value) {
  return Number(value.rawJSON ?? value);
}

/** @param {Search} search @returns {Promise<number>} the number of lines that match the query but have no time */
async function countUndatedLines(search) {
  const query = createQuery({ ...search, from: "", to: "" });
  query.bool.must_not = { exists: { field: search.time_field } };
  return (await sendSearch(search, { size: 0, track_total_hits: true, query })).hits.total.value;
}

/** @param {Search} search @returns {Promise<void>} */
async function renderResults(search) {
  const field = search.time_field;
  const [response, undatedCount] = await Promise.all([
    sendSearch(search, {
      size: LINE_COUNT,
      track_total_hits: true,
      sort: [{ [field]: { order: "desc", unmapped_type: "date" } }, { _doc: "desc" }],
      fields: [field],
      aggs: { times: { stats: { field } } },
    }, keepNumberText),
    countUndatedLines(search),
  ]);
  if (search !== currentSearch) {
    return;
  }
  const { hits, total } = response.hits;
  const selection = hits.every((hit) => hit.fields?.[field]) ? `the newest ${hits.length}` : hits.length;
  updateText("summary", `${formatNumber(total.value)} lines` + (total.value > hits.length ? `, ${selection} shown` : ""));
  updateText("undated", undatedCount === 0 ? "" : `${formatNumber(undatedCount)} lines have no ${field}. `
    + (search.from || search.to ? "Clear From and To to see them." : "They are listed last."));
  getElement("lines").append(...hits.map((hit) => createLine(hit, field)));
  const times = response.aggregations?.times;
  if (times?.count) {
    await renderHistogram(search, parseNumber(times.min), parseNumber(times.max));
  }
}

/** Shows the search of the page's address. The previous results are removed at once, since the new ones may never arrive. */
function loadSearch() {
  const parameters = new URLSearchParams(location.search);
  for (const input of form.querySelectorAll("input")) {
    input.value = parameters.get(input.name) ?? input.defaultValue;
  }
  ["error", "undated", "histogram", "histogram-axis", "lines"].forEach((id) => updateText(id, ""));
  updateText("summary", "Searching");
  getElement("histogram").hidden = true;
  getElement("results").hidden = !parameters.has("index");
  const search = /** @type {Search} */ (Object.fromEntries(new FormData(form)));
  currentSearch = search;
  if (parameters.has("index")) {
    renderResults(search).catch((error) => {
      if (search === currentSearch) {
        getElement("results").hidden = !getElement("lines").hasChildNodes();
        updateText("error", error.message);
      }
    });
  }
}

// A navigation would leave the previous results on the page for as long as the server does not answer.
form.addEventListener("submit", (event) => {
  event.preventDefault();
  history.pushState(null, "", `?${new URLSearchParams(new FormData(form))}`);
  loadSearch();
});
addEventListener("popstate", loadSearch);
addEventListener("pageshow", loadSearch);
