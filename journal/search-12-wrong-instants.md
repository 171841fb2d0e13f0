# search-12: Dates were indexed at a wrong instant

The independent test of search found it. A zone name overrode the offset beside it, the patterns `A` and `N` lost their minutes, February 30 passed with 24:00, and `"1."` was detected as a date.
The first three came from mixing resolved and unresolved fields, the last from two definitions of a number. The upgrade rebuilds the search indices. `DateFormatTest` and `DynamicRulesTest` show it.
