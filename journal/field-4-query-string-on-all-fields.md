# field-4: Three faults of query_string on all fields

The independent test of fields found them. `KeyedFieldsTest.queriesAllFieldsOfAWideIndex` shows each.

| Case | Cause | Fix |
|---|---|---|
| `>500` matched nothing | A comparison was parsed only for named fields | It is a range, as in OpenSearch. |
| `"fields": ["*^2"]` got 400 | The boost hid the `*`, so the query was not lenient | The boost is disregarded. |
| A range got 400 with 2,500 string paths | The fix of [request-6](request-6-token-of-negative-number.md) made two clauses of each | Untyped paths run one at a time into a document set. Only the search memory limits their number. |
