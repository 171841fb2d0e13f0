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
