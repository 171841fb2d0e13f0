# analyzer-3: Past the field limit, `operator: and` on all fields matched terms of different paths

The independent test of analyzers found it: `disk full` matched `{"second": "disk", "third": "full"}`. So did a phrase with a slop of 200. Releases 0.2.0 and 0.3.0 have it.

**Cause.** A query on all fields searched the untyped texts as one common field, whose terms did not tell their path.

**Fix.** The common fields are deleted. `UntypedPathsQuery` runs the query of each path in turn, into one bit set and score array per segment. That also fixes
[analyzer-6](analyzer-6-huge-integer-on-all-fields.md), and saves one term for each untyped value and multi-field.

## Options

| Option | Verdict |
|---|---|
| Build and run the query of every path | Not enough. A path with a match costs about 200 µs in the measurement below, so one word would take minutes for a million paths. Exchanging the kinds of each path takes 1 KB, so it would get 429 first. |
| Keep the common fields as a filter of documents | Not built: two mechanisms, and custom analyzers multiply those fields. |
| A second dictionary, from each value to its paths | Not built. Its time would follow the matches, but each pattern and range needs a second form. |
| Filter the paths by their terms | Chosen. `UntypedPathFilter` builds the query once per kind for all paths that match the same templates, and looks its terms up under the prefix of each path. Only a path that has one gets a query. |

How a string compares with a number depends on the kinds of its path in all shards. A shard that filters a path out does not report its kinds, so one with a matching string
requests them, which repeats the query phase once. Reporting every numeric path instead needs no repetition, but 1 KB per path and index for each search for a number.
A node of 0.3.0 requests nothing, so below feature level 3 a range still reports every path.

## Measurements

`FieldTypesIT`'s index of 1,000,000 paths with one string each, on six shards. The nodes shared four cores of a machine with a load average of 40; one or two runs.

| Query on all fields | Seconds |
|---|---|
| `full`, one match | 4.9, 5.0 |
| `fu*` | 6.2 |
| `12`, `[10 TO 19]`: nine kinds to look up | 28, 32; 31 |
| `v3`, which 143,000 paths have | 29 |

The common fields answered the words without such a scan, and a range needed 1 KB for each path.

**Wrong guesses.** The filter first built the text's query only beside a keyword, which has a term for any operand, and so missed the `zero_terms_query` of a text that drops it.
It also requested the kinds of each `.keyword`, with which 8,000 matching paths exceeded the test's 10 MB.

**Tests.** `FieldLimitPropertyTest`, of which 35 of 36 seeds failed before, and `KeyedFieldsTest.allFieldsMatchOnlyWhatSomeUntypedPathMatches`.

## Replaced templates

The fix first read every path by the current templates, as a query that names a path always had. After `PUT _mapping` replaced an analyzer, normalizer or date format, it missed
the older values, which the common fields had found.

| Option | Verdict |
|---|---|
| Keep the definition of a path's first value, as within the limit | It needs state for each path in the cluster metadata, which is what the limit prevents. |
| Index the older values again under the new template | It rewrites an index for each update, and changes what old queries find. |
| Query each path with the union of its definitions | It matches a value by another analyzer's terms. A stop word stays required if any definition keeps it, even that of an empty version 0. |
| Build the whole query once for each `RuleRange`, and filter it by the documents' mapping version | Chosen. Documents already store that version, so no format changes. A query on typed fields alone is built once. |

In a range, a path has only the values that an equal definition indexed. So a definition without values keeps no stop word, and a template for other paths changes no result.
A shard builds the query even for a range in which it has no documents, because other shards depend on what it reports.
A node of 0.3.0 still reads named paths by the current templates.

## Results that depended on the shard

- `zero_terms_query: all` matched all documents only in the shards that had the path. They now report that. They do so while the query is built, because a rewrite can remove
  `UntypedPathsQuery` before it has a weight.
- A short `passthrough` name meant the first candidate path that the shard had, and any typed one before that. Shards now report the candidates that they have (`QueryContext.resolveVariants`),
  and patterns list the short names of untyped members. `exists` on a pattern was first left as one automaton over any number of paths, which ignored precedence. It now resolves
  each name if any shard reports a matching short name, and otherwise keeps the automaton. Short names of flattened keys had the same fault at any field limit.

**Tests.** `ReplacedTemplateTest`, of which 12 of 13 cases failed before, and the extended `FieldLimitPropertyTest` (31 of 36).

## Time for each path

A profile over 100,000 paths (a quarter numbers, the others strings; one shard, four refreshes) showed 77% of a number query in `TermCursor.seekCeil`. The prefix was a hash of path and kind,
so each of nine kinds took a seek to another block. The kind is now the last byte of the prefix, and `SeekCachingTermsEnum` answers the absent kinds from the seek before.
That leaves 77 bits of hash instead of 84. A matching path also looks for its kinds only in the segments that have it.

Three alternating processes of three runs each, on three cores of a machine with a load average of about 30:

| Query on all fields | Before, ms | After, ms | Which change applies |
|---|---|---|---|
| `full`, one match | 323-631 | 354-919 | Neither: its three seeks have three prefixes. The first run of each process is the slowest, more so after the change. |
| `12` | 2,039-2,865 | 654-1,381 | Adjacent kinds |
| `[10 TO 19]` | 1,678-2,085 | 505-1,169 | Adjacent kinds |
| `v3`, which 10,700 paths have | 2,228-3,626 | 1,295-2,682 | Both; they were not measured apart. |

With a timeout of 100 ms, `full`, `12` and `v3` ended after 100 to 102 ms, before and after. `UntypedPathsQueryTest` checks the cancellation.
What remains is the decoding of half a term block for each seek; a dictionary from values to paths would avoid it.
