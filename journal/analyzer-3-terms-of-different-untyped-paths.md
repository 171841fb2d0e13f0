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

**Cost.** As a query that names a path always did, a query on all fields reads a path by the current templates. It no longer finds a value by the analyzer of a replaced template.

**Tests.** `FieldLimitPropertyTest`, of which 35 of 36 seeds failed before, and `KeyedFieldsTest.allFieldsMatchOnlyWhatSomeUntypedPathMatches`.
