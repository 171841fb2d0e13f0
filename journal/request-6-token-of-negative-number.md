# request-6: Past the field limit, a query for 7 matched and deleted "-7"

The independent test of requests found it. An untyped path does not coerce, so it indexes `"-7"` as text, with the token `7`. The fix of
[query-2](query-2-negative-number-hides-token.md) had assumed that a numeric variant holds every integer of fewer than 19 digits.

On a path with numbers, a document is now excluded if a numeric string has the token and none of its other strings does. The `.keyword` values tell which.
A string that is too long for a keyword counts as having the token, so an array of `"-7"` and such a string matches as a text field would.
That case is open (`KeyedFieldsTest.excludesANegativeNumberBesideALongString`): excluding such a document would hide one whose long string does have the token. A fix needs a mark on numeric tokens in the index format.
Rejected: comparing the term frequency with the number of numeric keywords, which is wrong for `["-7", "-7"]`; and indexing signed tokens, because a path with only strings must match as text.

A second case: a range of numbers or dates on all fields skipped the untyped paths, because their common text field cannot answer it. It now reads each path.

Cost: an equality query on such a path analyzes its numeric strings, and its other strings if one of those has the token. The range gets a 400 beyond 4,096 fields.
`MixedTypePropertyTest` now has signed strings, arrays and ranges on all fields; 36 of its cases fail without the fix.
