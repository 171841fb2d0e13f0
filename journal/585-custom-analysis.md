# Custom analyzers are bound into the mapping

**Problem.** Graylog's template and templates with a custom normalizer got a 400. The terms of a field must be the same on every copy, in a
rebuild and after a restore, and a pattern must not stall indexing.

| Where the definition lives | Result |
|---|---|
| In the settings, looked up by name | Not built. Field definitions travel without their index: in proposals, shared field sets and snapshots. Two indices with one name and different analyzers would share a definition. |
| In the field, as JSON text in place of the name | Chosen. No caller changed, a restore with other settings cannot change the terms, and `_mapping` shows the name. It costs the definition's length per field. |

| How a pattern is bounded | Result |
|---|---|
| A timeout, as in ingest pipelines | Not built: copies would index different terms. |
| `java.util.regex` with a read counter | Not built: it can backtrack without reading, and its stack overflow depends on the JIT. |
| RE2/J with a read counter | Chosen. One match is linear; the counter bounds the quadratic scan for all matches of `a*b\|a`. It lacks lookaround. |

Lucene's classes are constructed directly, not through its factories. The factories load word lists and mapping rules from resources, have no
`token_chars`, and use `java.util.regex`. Filters that stack tokens are refused, because a text field stores one token per position.

Two existing assumptions had to go: the highlighter assumed that tokens do not overlap, and a normalizer received the `*` of a wildcard pattern.

Bulk and refresh of reference documents with only `message` mapped; one node with 3 processors on a busy shared machine, one run each, so differences under a second are noise:

| `message` | 1,000 documents | 200,000 documents |
|---|---|---|
| `standard` | 32 ms | 3.4 s |
| `whitespace`, `word_delimiter`, `lowercase` | 62 ms | 2.7 s |
| `pattern` analyzer | 97 ms | 4.9 s |
| `keyword` | 38 ms | 2.5 s |
| `keyword` with `lowercase`, `asciifolding` | 47 ms | 3.0 s |

## The port to release 0.4.0

The figures above are from the original commit. Reading it for the port showed these gaps; none was seen as a failure of a node.

| Gap | Change |
|---|---|
| A node of 0.3.0 cannot parse a binding. | `CatalogLevels` checks every catalog transaction below level 3, so a restore and a rollover are covered like a client's request. |
| An `ngram` of 3 to 10 characters gives 8 terms per character, and nothing counted them. One large value could exhaust the heap of every copy. | The terms of n-grams, paths and replacements count towards the limit of a document's values. Those analyzers therefore run twice. A constant factor per analyzer would not, but for `path_hierarchy` it would be 128 where ordinary paths need about 5. |
| Four `mapping` filters could multiply a text by 60^4, and one match of a replacement by 32. | The char filters together, and each replacement, have a bound on their output. |
| Each field copied its definition before any size limit applied. | Binding stops at the size of a metadata transaction. |
| The cache held 1,000 analyzers of any size. | They share the weighted cache of `CompiledPattern`. |
| The list of dynamic fields in a copied mapping, which the original lacked, kept its bindings. | One traversal serves binding, unbinding and the level check. |

The original also fixed a phrase that starts with a stop word ([596](596-check-of-search-encodings.md)). Release 0.3.0 has its own fix, which stays.
