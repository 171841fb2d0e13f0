# search-4: Date queries matched the tokens of a text variant

The independent test of search found it. `{gte: 0, lt: "now-30d"}` matched the token `08` of an unparsable date of 2099.

A heuristic on the text of the bounds decided whether to compare tokens. The field's type now decides: strings beside numbers or dates match a range only as numbers,
and a `match` of a typed value only as a phrase. A numeric query on such a field reads the keywords that start with a digit.

`MixedTypePropertyTest.furtherBoundAddsNoMatch` shows it.
