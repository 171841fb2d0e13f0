# selection-5: A match omitted numbers that no whitespace separates

The independent test of the fix of [durability-2](durability-2-words-on-a-numeric-field.md) found it; 0.2.0 has it too. On a field with 404, 500 and `"n/a"`,
`_delete_by_query` with `must_not` of a `match` for `404|500` or `[404, 500]` deleted all three documents.

**Cause.** `TextQueries.matchWords` split the operand only at whitespace, while the text variant also splits at punctuation.

**Fix.** Brackets, quotes, semicolons and bars are separators too.
Rejected: splitting `404,500`. It is one word in text as well, and `1,000` must not match 1.

**Test.** `KeyedFieldsTest.matchesEachWordThatFitsTheType`.
