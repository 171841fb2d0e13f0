# piped-8: `SORT` tied null with the bound of a type

**Found by** the independent test of ES|QL and live tail. `SORT v DESC NULLS LAST | LIMIT 2` returned null instead of an unsigned 0.

**Cause.** A search ties the two on purpose, because `search_after` cannot tell them apart, and ES|QL uses a search's sort.

**Fix.** Each node marks the sort keys of a plan as internal, and those do not tie. No message changes. Scanning for every sort of integers would have been slower.

**Test.** `EsqlApiIT.sortsNullApartFromTheBoundOfAType`.
