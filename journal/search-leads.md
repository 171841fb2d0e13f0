# search-leads: Smaller wrong answers

The independent tests of search and indexing listed them as leads. Each fix but the last has a test in `UnusualInputTest`, `HitRendererTest`, `TypeVerifierTest` or `SearchFailoverIT`.

| Case | Fix |
|---|---|
| After a shard failure, an unparsable `search_after` or `missing` counted as absent | An error that no other shard could excuse is thrown. |
| A numeric `date_range` bound had one meaning per date format | All shards use the format that labels the buckets, which can repeat the query phase. |
| A key below the alias of a flattened field matched nothing | The alias is resolved. |
| `fields` and highlights saw only the last value of a repeated key | They see all, as queries do. |
| Values of a path that became an alias were indexed again after each merge | The verification ignores aliases. |
| In a case-insensitive `_terms_enum`, a title-case letter did not match itself | It is part of its own character class. |

Not changed:

- `-ALIAS` excludes all indices of the alias. Excluding fewer would make an existing `DELETE` remove more.
- A JSON number on a `date` field goes through its format, as in OpenSearch. Some versions of Elasticsearch force epoch milliseconds, which would change every query on `epoch_second`.

## The prefix of `_terms_enum`

`We` listed nothing in a field with the normalizer `lowercase`: the query normalized it, but the `include` of the aggregation did not. The coordinator now normalizes it for each index.
One `include` for all spellings would list `west` for `We` from an index without the normalizer, so indices that differ get separate aggregations. `CatalogApiIT` has the test.
