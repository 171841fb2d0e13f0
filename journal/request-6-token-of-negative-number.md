# request-6: Past the field limit, a query for 7 matched and deleted "-7"

The independent test of requests found it. An untyped path does not coerce, so it indexes `"-7"` as text, with the token `7`. The fix of
[query-2](query-2-negative-number-hides-token.md) had assumed that a numeric variant holds every integer of fewer than 19 digits.

An untyped numeric string now also indexes a marker for each such token. On a path with numbers, a token matches only if it is more frequent in the document than its marker.
The text variant of an integer path holds such a number only as a keyword.

Failed: a first fix needed no format change, and told from the `.keyword` values which element of an array had the token. A string of more than 256 characters has no keyword, so an array of it and `"-7"` still matched.
Rejected: indexing only signed tokens, because a path with only strings must match as text.

A second case: a range of numbers or dates on all fields skipped the untyped paths, because their common text field cannot answer it. It now reads each path; see also [field-4](field-4-query-string-on-all-fields.md).

Cost: one more term for each signed numeric string past the limit, in the search index format of 0.3.0.
`MixedTypePropertyTest` now has signed strings, arrays and ranges on all fields; 36 of its cases fail without the fix.
