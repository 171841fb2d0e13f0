# connectors-7: Six wrong answers on mixed or coerced values

The independent test of the connectors found them; three made `_delete_by_query` delete another document. `UnusualInputTest` and `HitFieldsTest` show them.

| Case | Cause and fix |
|---|---|
| A pattern that can match a date or number was accepted past the field limit | Only the first variant could object. Now any does, also below the limit. |
| `lt: 5000` matched a date in a `long` field | The date variant read a year. It now reads epoch milliseconds. |
| 10^20 matched -10^20 | A text token has no sign. Documents with the negative number are excluded. |
| `fields` showed a number that a date format had ignored | It used the formats of date detection, which apply only to strings. |
| `zero_terms_query` of `multi_match` applied once | It applies to each field. |
| `"720043534429286.96"` was indexed 1 too high | It was rounded to a double before the truncation. |
