# variant-2: Numeric strings in the text variant of a typed path matched wrongly

The independent test of variants found the first three cases, and a comparison with the code of 0.2.0 the fourth. All but the third were regressions.

| Case | Cause |
|---|---|
| `terms` for 7 and `hello` omitted `["-7", "hello"]` on a boolean path | Only numeric tokens could cancel an exclusion |
| A `match` of several words omitted `"-1e30"` on an integer path | Such a number had a keyword and no tokens |
| 7 matched `".7"` or `["-7", "-7"]` on a path of another type | The marker was the negated keyword, which has one spelling and no frequency |
| A `match` for -7 omitted `"exit -7"` on a numeric path | It looked up the token `-7`, which analysis never produces |

**Fix.** [request-6](request-6-token-of-negative-number.md) had left three mechanisms, by the type of the path. Text variants and untyped paths now share one: they keep all tokens, and index the
markers that `NumericStrings` describes. A plain number matches a token that is more frequent than its marker. Any other number needs the marker of its spelling. Numeric strings also match by value, through their keyword.

**Failed.** Marking the unsigned spelling of a whole numeric string made `1e+300` match `"-1e+300"`. Applying the token markers to a signed operand hid `"-7"` where a template removes the keyword. The new tests showed both.

**Cost.** One regular expression scan of each such text, one or two terms for each signed number in it, and a new search index format.

**Tests.** `MixedTypePropertyTest.numberMatchesEqualNumericStringsAndTextsThatContainIt` compares four path types, below and past the field limit, with an oracle; all 24 seeds failed before.
`KeyedFieldsTest` has the reported cases.
