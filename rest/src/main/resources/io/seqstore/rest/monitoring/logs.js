// Searches through the public API, so the viewer's own privileges apply. The form's values are the page's query string.
import { createElement, fetchJson, formatNumber, getElement, keepNumberText, updateText } from "./page.js";

/** @typedef {{index: string, query: string, from: string, to: string, time_field: string, follow?: string}} Search */
/** @typedef {{_index: string, _id: string, _source: object, fields?: object}} Hit */
/** @typedef {{key: number, doc_count: number}} Bucket */

const LINE_COUNT = 200;
const MAX_FOLLOWED_LINE_COUNT = 2000;
const CONTEXT_LINE_COUNT = 10;
/** A query that starts with a pipe continues "FROM index". */
const PIPED_QUERY = /^\s*(\||FROM\s|ROW\s)/;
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

/** @param {Hit} hit @param {Search} search @returns {(Node|string)[]} */
function describeHit(hit, search) {
  const time = hit.fields?.[search.time_field]?.[0] ?? "";
  const text = hit._source.message ?? hit._source.body?.text;
  const message = typeof text === "string" ? text : JSON.stringify(hit._source);
  return [createElement("time", {}, [String(time.rawJSON ?? time)]), message];
}

/** @param {Hit} hit @param {Search} search @returns {HTMLElement} */
function createLine(hit, search) {
  const button = createElement("button", { type: "button" }, ["Show surrounding lines"]);
  button.addEventListener("click", async () => {
    try {
      const [older, newer] = await Promise.all(["desc", "asc"].map((order) => fetchNeighbors(hit, search, order)));
      button.replaceWith(createElement("div", { className: "context" }, [...newer.reverse(), hit, ...older]
        .map((line) => createElement("div", { className: line === hit ? "selected" : "" }, describeHit(line, search)))));
    } catch (error) {
      updateText("error", error.message);
    }
  });
  return createElement("details", {}, [
    createElement("summary", {}, describeHit(hit, search)),
    createElement("pre", {}, [JSON.stringify(hit._source, null, 2)]),
    button,
  ]);
}

/** @param {Hit} hit @param {Search} search @param {string} order @returns {Promise<Hit[]>} the next lines of its index */
async function fetchNeighbors(hit, search, order) {
  const filter = [{ term: { _index: hit._index } }];
  const sort = [{ [search.time_field]: { order, unmapped_type: "date" } }, { _doc: order }];
  const query = { bool: { filter: [...filter, { ids: { values: [hit._id] } }] } };
  const [position] = (await sendSearch(search, { query, sort, _source: false }, keepNumberText)).hits.hits;
  if (!position) {
    throw new Error("The line has been deleted.");
  }
  const body = { query: { bool: { filter } }, size: CONTEXT_LINE_COUNT, sort, search_after: position.sort, fields: [search.time_field] };
  return (await sendSearch(search, body, keepNumberText)).hits.hits;
}

/** A failed poll is repeated with the same cursor. @param {Search} search @returns {Promise<void>} */
async function followLines(search) {
  const path = `/${encodeURIComponent(search.index)}/_tail`;
  const body = { query: createQuery(search), time_field: search.time_field, fields: [search.time_field], size: LINE_COUNT };
  let page = await fetchJson(path, REQUEST_TIMEOUT_MILLIS, body, keepNumberText);
  let lineCount = 0;
  let failure = "";
  while (search === currentSearch) {
    const lines = getElement("lines");
    lines.prepend(...page.hits.map((hit) => createLine(hit, search)).reverse());
    [...lines.children].slice(MAX_FOLLOWED_LINE_COUNT).forEach((line) => line.remove());
    lineCount += page.hits.length;
    updateText("error", failure);
    updateText("summary", `Following: ${formatNumber(lineCount)} lines`
      + (lineCount > MAX_FOLLOWED_LINE_COUNT ? `, the last ${formatNumber(MAX_FOLLOWED_LINE_COUNT)} shown` : ""));
    await new Promise((resolve) => setTimeout(resolve, page.has_more ? 0 : 500));
    try {
      page = await fetchJson(path, REQUEST_TIMEOUT_MILLIS, { ...body, size: 1000, wait: "5s", cursor: page.cursor }, keepNumberText);
      failure = "";
    } catch (error) {
      failure = error.message;
      page = { hits: [], cursor: page.cursor };
    }
  }
}

/** @param {string} heading @param {any} value @returns {HTMLElement} */
function createCell(heading, value) {
  const cell = createElement("td", {}, [typeof value === "string" ? value : JSON.stringify(value)]);
  cell.dataset.heading = heading;
  return cell;
}

/** @param {Search} search @returns {Promise<void>} */
async function renderTable(search) {
  const source = `FROM ${search.index.split(",").map((name) => JSON.stringify(name.trim())).join(", ")} `;
  const query = (search.query.trim().startsWith("|") ? source : "") + search.query;
  const filter = createQuery({ ...search, query: "" });
  const { columns, values } = await fetchJson("/_query", REQUEST_TIMEOUT_MILLIS, { query, filter }, keepNumberText);
  if (search !== currentSearch) {
    return;
  }
  updateText("summary", `${formatNumber(values.length)} rows`);
  getElement("table").append(createElement("table", {}, [
    createElement("tr", {}, columns.map((column) => createElement("th", {}, [column.name]))),
    ...values.map((row) => createElement("tr", {}, row.map((value, index) => createCell(columns[index].name, value)))),
  ]));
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
  getElement("lines").append(...hits.map((hit) => createLine(hit, search)));
  const times = response.aggregations?.times;
  if (times?.count) {
    await renderHistogram(search, parseNumber(times.min), parseNumber(times.max));
  }
}

/** Shows the search of the page's address. The previous results are removed at once, since the new ones may never arrive. */
function loadSearch() {
  const parameters = new URLSearchParams(location.search);
  for (const input of form.querySelectorAll("input")) {
    if (input.type === "checkbox") {
      input.checked = parameters.has(input.name);
    } else {
      input.value = parameters.get(input.name) ?? input.defaultValue;
    }
  }
  ["error", "undated", "histogram", "histogram-axis", "lines", "table"].forEach((id) => updateText(id, ""));
  updateText("summary", "Searching");
  getElement("histogram").hidden = true;
  getElement("results").hidden = !parameters.has("index");
  const search = /** @type {Search} */ (Object.fromEntries(new FormData(form)));
  currentSearch = search;
  if (parameters.has("index")) {
    const render = PIPED_QUERY.test(search.query) ? renderTable : search.follow ? followLines : renderResults;
    render(search).catch((error) => {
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
