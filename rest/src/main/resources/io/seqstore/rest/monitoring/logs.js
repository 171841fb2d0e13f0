// Searches through the public API, so the viewer's own privileges apply. The form's values are the page's query string.
import { createElement, fetchJson, fetchResponse, formatNumber, getElement, keepNumberText, updateText } from "./page.js";

/** @typedef {{index: string, query: string, from: string, to: string, time_field: string, follow?: string}} Search */
/** @typedef {{_index: string, _id: string, _source: object, fields?: object, sort?: any[]}} Hit */
/** @typedef {{key: number, doc_count: number}} Bucket */

const LINE_COUNT = 200;
const FOLLOWED_PAGE_SIZE = 1000;
const MAX_FOLLOWED_LINE_COUNT = 2000;
const CONTEXT_LINE_COUNT = 10;
const TIED_LINES_PER_REQUEST = 1000;
/** A query that starts with a pipe continues "FROM index". In lowercase, "from" and "row" alone are words to search for. */
const PIPED_QUERIES = [/^\s*(\||FROM\s|ROW\s)/, /^\s*(from\s[^|]*\|(?!\|)|row\s.*=)/is];
/** Captures the digits after the milliseconds, of a clock time or of a number since the epoch. */
const SUBMILLISECOND_DIGITS = /(?::\d\d[.,]\d{3}|^\d{10}\.?\d{3}\.?)(\d+)/;
/** The date and generation that distinguish the indices of a data stream, a rollover alias or a daily series. */
const SERIES_SUFFIX = /(-\d{4}[.-]\d\d[.-]\d\d)?(-\d{6})?$/;
/** The position of a line in its file, from "seqstore ingest" and from Filebeat. */
const POSITION_FIELDS = ["log.line", "log.offset"];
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

/** @param {any} object @param {string} path @returns {any} the value, whether its keys are dotted or nested */
function findValue(object, path) {
  return object?.[path] ?? Object.keys(object ?? {}).filter((key) => path.startsWith(`${key}.`))
    .map((key) => findValue(object[key], path.slice(key.length + 1))).find((value) => value !== undefined);
}

/** @param {Hit} hit @param {Search} search @returns {string} the time as the server sorts it, or "" */
function getIndexedTime(hit, search) {
  const time = hit.fields?.[search.time_field]?.[0] ?? "";
  return String(time.rawJSON ?? time);
}

/** @param {Hit} hit @param {Search} search @returns {number} the fraction of a millisecond, which a date field does not keep */
function parseSubmillisecond(hit, search) {
  const time = findValue(hit._source, search.time_field) ?? "";
  return getIndexedTime(hit, search) ? Number(`0.${SUBMILLISECOND_DIGITS.exec(time.rawJSON ?? time)?.[1] ?? 0}`) : 0;
}

/** @param {Hit[]} hits in the server's order @param {Search} search @param {string} order @returns {Hit[]} */
function sortBySourceTime(hits, search, order) {
  return [...Map.groupBy(hits, (hit) => getIndexedTime(hit, search)).values()].flatMap((tiedHits) => tiedHits
    .sort((left, right) => (parseSubmillisecond(left, search) - parseSubmillisecond(right, search)) * (order === "asc" ? 1 : -1)));
}

/** @param {Search} search @param {object} body @param {object} bounds of the time @returns {object} */
function restrictTime(search, body, bounds) {
  return { ...body, query: { bool: { filter: [body.query, { range: { [search.time_field]: bounds } }] } } };
}

/** @param {Search} search @param {object} body @returns {Promise<Hit[]>} */
async function fetchHits(search, body) {
  return (await sendSearch(search, body, keepNumberText)).hits.hits;
}

/** @param {Search} search @param {object} body @param {Hit} hit @returns {Promise<Hit[]>} all matches with the indexed time of `hit` */
async function fetchTiedHits(search, body, hit) {
  const time = getIndexedTime(hit, search);
  const request = { ...restrictTime(search, body, { gte: time, lte: time }), size: TIED_LINES_PER_REQUEST };
  const hits = [];
  for (let hasMore = true; hasMore && search === currentSearch;) {
    const page = await fetchHits(search, { ...request, search_after: hits.at(-1)?.sort });
    hits.push(...page);
    hasMore = page.length === TIED_LINES_PER_REQUEST;
  }
  return hits;
}

/**
 * Orders a page by the times of its sources. The server may have omitted lines of the last millisecond that precede those it chose.
 * @param {Hit[]} hits the response to `body` @param {Search} search @param {object} body @param {string} order @returns {Promise<Hit[]>}
 */
async function refinePage(hits, search, body, order) {
  const lastTime = hits.length === body.size ? getIndexedTime(hits.at(-1), search) : "";
  const completeHits = lastTime && hits.some((hit) => parseSubmillisecond(hit, search) > 0)
    ? [...hits.filter((hit) => getIndexedTime(hit, search) !== lastTime), ...await fetchTiedHits(search, body, hits.at(-1))]
    : hits;
  return sortBySourceTime(completeHits, search, order).slice(0, body.size);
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
  const text = hit._source.message ?? hit._source.body?.text;
  const message = typeof text === "string" ? text : JSON.stringify(hit._source);
  return [createElement("time", {}, [getIndexedTime(hit, search)]), message];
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

/** @param {Hit} hit @param {Search} search @param {string} order @returns {Promise<Hit[]>} the next lines of its series of indices */
async function fetchNeighbors(hit, search, order) {
  // Each order is exactly the reverse of the other, which does not hold for _doc on several shards.
  const missing = order === "asc" ? "_first" : "_last";
  const positionFields = POSITION_FIELDS.filter((field) => typeof findValue(hit._source, field) === "number");
  const sort = [
    { [search.time_field]: { order, missing, unmapped_type: "date" } },
    ...positionFields.map((field) => ({ [field]: { order, missing, unmapped_type: "long" } })),
    { _index: order }, { _seq_no: order }, { _id: order },
  ];
  const query = { bool: { filter: [{ term: { _index: hit._index } }, { ids: { values: [hit._id] } }] } };
  const [position] = await fetchHits(search, { query, sort, _source: false });
  if (!position) {
    throw new Error("The line has been deleted.");
  }
  const series = hit._index.replace(SERIES_SUFFIX, (suffix) => suffix.replace(/\d/g, "?"));
  const body = { query: { wildcard: { _index: series } }, size: CONTEXT_LINE_COUNT, sort, fields: [search.time_field] };
  const neighbors = await fetchHits(search, { ...body, search_after: position.sort });
  if (!getIndexedTime(hit, search) || ![hit, ...neighbors].some((line) => parseSubmillisecond(line, search) > 0)) {
    return neighbors;
  }
  const tiedHits = sortBySourceTime(await fetchTiedHits(search, body, hit), search, order);
  const laterBody = restrictTime(search, body, { [order === "asc" ? "gt" : "lt"]: getIndexedTime(hit, search) });
  return [
    ...tiedHits.slice(tiedHits.findIndex((line) => line._index === hit._index && line._id === hit._id) + 1),
    ...await refinePage(await fetchHits(search, laterBody), search, laterBody, order),
  ].slice(0, CONTEXT_LINE_COUNT);
}

/** A failed poll is repeated with the same cursor, or without one. @param {Search} search @returns {Promise<void>} */
async function followLines(search) {
  const path = `/${encodeURIComponent(search.index)}/_tail`;
  const body = { query: createQuery(search), time_field: search.time_field, fields: [search.time_field], size: LINE_COUNT };
  let page = { hits: [] };
  let lineCount = 0;
  let pageSize = FOLLOWED_PAGE_SIZE;
  while (search === currentSearch) {
    let failure = "";
    try {
      const request = page.cursor ? { ...body, size: pageSize, wait: "5s", cursor: page.cursor } : body;
      page = await fetchJson(path, REQUEST_TIMEOUT_MILLIS, request, keepNumberText);
      pageSize = Math.min(FOLLOWED_PAGE_SIZE, 2 * pageSize);
    } catch (error) {
      // A page of long lines can exceed the search memory or the timeout.
      pageSize = Math.ceil(pageSize / 4);
      failure = error.message;
      page = { hits: [], cursor: page.cursor };
    }
    if (search !== currentSearch) {
      return;
    }
    const lines = getElement("lines");
    lines.prepend(...sortBySourceTime(page.hits, search, "asc").map((hit) => createLine(hit, search)).reverse());
    [...lines.children].slice(MAX_FOLLOWED_LINE_COUNT).forEach((line) => line.remove());
    lineCount += page.hits.length;
    updateText("error", failure);
    updateText("summary", `Following: ${formatNumber(lineCount)} lines`
      + (lineCount > MAX_FOLLOWED_LINE_COUNT ? `, the last ${formatNumber(MAX_FOLLOWED_LINE_COUNT)} shown` : ""));
    await new Promise((resolve) => setTimeout(resolve, page.has_more ? 0 : 500));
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
  const { result: { columns, values }, warnings } = await fetchResponse("/_query", REQUEST_TIMEOUT_MILLIS, { query, filter }, keepNumberText);
  if (search !== currentSearch) {
    return;
  }
  const range = /^\s*row\s/i.test(query) ? "" : (search.from && ` from ${search.from}`) + (search.to && ` to ${search.to}`);
  updateText("summary", `${formatNumber(values.length)} rows` + (range && `, of the lines with ${search.time_field}${range}`));
  updateText("warnings", warnings.join(". "));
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
  const sort = [{ [field]: { order: "desc", unmapped_type: "date" } }, { _doc: "desc" }];
  const body = { query: createQuery(search), size: LINE_COUNT, sort, fields: [field] };
  const [response, undatedCount] = await Promise.all([
    sendSearch(search, { ...body, track_total_hits: true, aggs: { times: { stats: { field } } } }, keepNumberText),
    countUndatedLines(search),
  ]);
  const hits = await refinePage(response.hits.hits, search, body, "desc");
  if (search !== currentSearch) {
    return;
  }
  const { total } = response.hits;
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
  ["error", "warnings", "undated", "histogram", "histogram-axis", "lines", "table"].forEach((id) => updateText(id, ""));
  updateText("summary", "Searching");
  getElement("histogram").hidden = true;
  getElement("results").hidden = !parameters.has("index");
  const search = /** @type {Search} */ (Object.fromEntries(new FormData(form)));
  currentSearch = search;
  if (parameters.has("index")) {
    const render = PIPED_QUERIES.some((pattern) => pattern.test(search.query)) ? renderTable
      : search.follow ? followLines : renderResults;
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
form.elements.follow.addEventListener("change", () => {
  if (new URLSearchParams(location.search).has("index")) {
    form.requestSubmit();
  }
});
addEventListener("popstate", loadSearch);
addEventListener("pageshow", loadSearch);
