# variant-2: Numeric strings in the text variant of a typed path match wrongly

The independent test of variants found three cases. The first two came from the fix of [request-6](request-6-token-of-negative-number.md).

| Case | Cause | State |
|---|---|---|
| `terms` for 7 and `hello` omitted `["-7", "hello"]` on a boolean path | Only numeric tokens could cancel an exclusion | Fixed: `KeyedFieldsTest.matchesAWordBesideANegativeNumberInAVariant` |
| A `match` of several words omits `"-1e30"` on an integer path | Such a number has a keyword and no tokens | Open |
| 7 matches `".7"` or `["-7", "-7"]` on a path of another type | The marker is the negated keyword, which has one spelling and no frequency | Open, also in 0.2.0 |

Both open cases need typed variants to index markers, as untyped paths do. That has not been built. `KeyedFieldsTest.matchesTheNumericStringsOfAVariantExactly` shows them.
