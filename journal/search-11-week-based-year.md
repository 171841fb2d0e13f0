# search-11: YYYY was printed as the week-based year

The independent test of search found it. 2024-12-30 was printed as 2025-12-30, so paging skipped a year. Only the parser took `YYYY` for the calendar year.
The pattern is now rewritten once, for both directions. `DateFormatTest.printsAYearThatParsesBack` shows it.
