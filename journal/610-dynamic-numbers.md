# Dynamic numbers keep their values

After `{"seconds": 0}`, 0.5 and 0.9 were indexed as 0. The other order was wrong too: after 0.5, the path is a `float`, which rounds 16777217 and drops the fraction of 1799366400.123.
The indexed value now depends only on the number: an integer of up to 64 bits is exact, and any other number is the nearest double.

## Options

Only the last was built; the other verdicts are reasoning.

| Option | Verdict |
|---|---|
| Give every new number the type `double` | It rounds large ids, differs from Elasticsearch in `_mapping`, and leaves existing indices wrong. |
| Put a fraction into a 32-bit `float` variant | The first plan. It fixes the reported case, but not the other order. Beside a `long`, 0.9 is read as 0.89999998, so a `range` aggregation from 0.9 omits it in one order only. |
| Keep 32 bits for the values that print alike, and a `double` variant for the others | Most decimal fields would have two columns, and 0.1 would sort after 0.1000000001. |
| Rewrite the types in the metadata | A node of 0.3.0 would treat them as lost, and no rollback could restore them. |
| Keep the types, index a dynamic `float` as doubles, and let a type refuse what it cannot hold exactly | Chosen. The refused value goes to a variant, which sorts and aggregations already merge. |

`FieldMapping.asDynamic` applies where a field is indexed or searched, so definitions and proposals are those of 0.3.0. Existing indices are corrected by the rebuild that the new segment format causes.
That also ends [search-7](search-7-large-integer-became-float.md).

A template that names `long` for a path still truncates, with no special case: the fraction's own type resolves to that same field. A template's `float` cannot be told from the default in the metadata, so it has 64 bits too.

## Costs

- A key or a minimum is 0.9 where Elasticsearch shows 0.8999999761581421. An explicit `float` in one index and a dynamic one in another therefore give two `terms` buckets for 0.9.
  So do a copy on 0.3.0 and one on 0.4.0 during the upgrade, and the values from before and after a field becomes explicit.
- The first fraction of an integer field needs a controller quorum, like a new field.

One shard of 1,000,000 documents, an average over 90% of them, on three cores of a machine with a load average of 25 to 73. Each value is the median of 15 requests in ms, alternating between the builds.

| Field | 0.3.0 | Variants read per document | Variants read per batch |
|---|---|---|---|
| Decimals | 32, 25, 29 | 11, 16, 20 | 18, 13, 16 |
| Half 0 and half decimals, 0 first | 28, 19, 25, and wrong | 94, 75, 92 | 39, 33, 36 |

The later builds also have the changes of [581](581-search-kinds-on-the-new-formats.md). The search index, with those two fields and four others, grew from 9.0 to 15.4 MB: random decimals now take all 64 bits.
Storing them as scaled integers would recover that, and was not built.

## Finds of an independent test

Both were seen on a cluster of three nodes.

| Find | Cause | Fix |
|---|---|---|
| `terms` with `"exclude": [0.25]` over two indices counted 1 document for the key 0 instead of 2, and `include` added that key. | In the index that had only integers, the filter's value was truncated. | An integer field compares the exact value, as a `term` query does. |
| After `"dynamic": false`, a field with 0, 0.5 and 0.9 indexed 0.8 as 0. A decimal field showed 0.9 as two buckets. | The update made each field explicit under its recorded `long` or `float`. An `alias` does the same to its target. | Such a field becomes a `double`, and an `@timestamp` that 0.3.0 recorded as a text or number becomes a `date`. |

Keeping the variants for such a field was rejected, because an explicit mapping would then need a mark that 0.3.0 cannot read. The cost of the fix: later integers from 2^53 are rounded in a field that has decimals,
and an update that restates the old type gets 400. A field that has held only integers becomes a `long`, and truncates.

## Tests

`DynamicNumbersTest` failed in 33 of 34 cases before the change; the other pins explicit behavior. `SearchUpgradeIT` covers an index of 0.3.0.
