// Exercises the JavaScript client library. Arguments: module path, server URL, index name.
const assert = require("node:assert/strict");

const DOCUMENT_COUNT = 2500;

// The library has no method for _tail, so this sends generic requests.
async function checkTail(client, index, documents) {
  await client.indices.create({ index });
  const readPage = (body) => client.transport.request({ method: "POST", path: `/${index}/_tail`, body });
  let page = await readPage({});
  assert.deepEqual(page.hits, []);
  await client.helpers.bulk({ datasource: documents, onDocument: () => ({ create: { _index: index } }) });
  const delivered = [];
  while (delivered.length < documents.length) {
    page = await readPage({ cursor: page.cursor, size: 1000, wait: "20s" });
    assert.notEqual(page.hits.length, 0);
    delivered.push(...page.hits.map((hit) => hit._source));
  }
  assert.deepEqual(delivered.sort((left, right) => left.number - right.number), documents);
  assert.deepEqual((await readPage({ cursor: page.cursor })).hits, []);
}

async function checkClient(modulePath, url, index) {
  const { Client } = require(modulePath);
  const client = new Client({ node: url });
  assert.equal((await client.info()).version.number, "8.19.0");
  await client.indices.create({ index, mappings: { properties: { parity: { type: "keyword" } } } });

  const documents = Array.from({ length: DOCUMENT_COUNT }, (_, number) => ({ number, parity: number % 2 ? "odd" : "even" }));
  const bulk = await client.helpers.bulk({
    datasource: documents,
    onDocument: (document) => ({ index: { _index: index, _id: `a/${document.number}` } }),
    refreshOnCompletion: true,
  });
  assert.equal(bulk.successful, DOCUMENT_COUNT);
  assert.deepEqual((await client.get({ index, id: "a/7" }))._source, documents[7]);
  await assert.rejects(client.get({ index, id: "missing" }), { statusCode: 404 });

  const search = await client.search({
    index,
    query: { range: { number: { lt: 5 } } },
    aggs: { parities: { terms: { field: "parity" } } },
  });
  assert.deepEqual(search.aggregations.parities.buckets, [
    { key: "even", doc_count: 3 },
    { key: "odd", doc_count: 2 },
  ]);
  const { records } = await client.helpers
    .esql({ query: `FROM ${index} | WHERE number < ? | STATS lines = COUNT(*) BY parity | SORT parity | LIMIT 5`, params: [5] })
    .toRecords();
  assert.deepEqual(records, [
    { lines: 3, parity: "even" },
    { lines: 2, parity: "odd" },
  ]);
  const scrolled = [];
  for await (const document of client.helpers.scrollDocuments({ index, size: 1000, sort: ["number"] })) {
    scrolled.push(document);
  }
  assert.deepEqual(scrolled, documents);
  await checkTail(client, `${index}-tail`, documents);
  await client.close();
}

checkClient(...process.argv.slice(2));
