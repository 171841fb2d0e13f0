# search-2: One unfit value removed all matches of a variant

The independent test of search found it. `terms: [200, "unknown"]` omitted 200, because the first unfit value failed the whole variant.
Each variant now receives the values that fit it, and each value must fit one variant. Numeric values are parsed twice.

`MixedTypePropertyTest.termsEqualsTheUnionOfItsTerms` shows it.
