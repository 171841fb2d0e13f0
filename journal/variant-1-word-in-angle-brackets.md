# variant-1: A query string for `<nil>` matched and deleted every document

The independent test of variants found it, as a regression from [field-4](field-4-query-string-on-all-fields.md), which read it as the range below `nil>`.
On all fields, a comparison now needs an operand that starts as a number or date and has no closing bracket. `KeyedFieldsTest.readsAWordInAngleBracketsAsText` shows it.
