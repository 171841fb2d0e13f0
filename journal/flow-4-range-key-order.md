# flow-4: `range` ignored `include_lower` after `gte`

A lead of the independent tests. `{"gte": 5, "include_lower": false}` matched 5.

**Cause.** `gt`, `gte`, `lt` and `lte` overrode `from`, `to` and the `include_` keys wherever they stood.

**Fix.** All eight keys apply in their order, as in Elasticsearch.

**Test.** `UnusualInputTest.appliesTheKeysOfARangeInOrder`.
