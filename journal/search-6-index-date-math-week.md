# search-6: Date math in an index name selected another week

Found by the independent test of search. `{YYYY.ww}` gave `2027.02` on 2027-01-08, so a `DELETE` removed a newer index.

**Cause.** `IndexNames` had its own formatter, with the weeks of `Locale.ROOT`, which start on Sunday.

**Fix.** It formats with `DateFormat`, as mappings and queries do, which also accepts named formats. Escaped braces are
literal. A name with date math has at most 1,020 characters, because deeply nested formats overflowed the stack.

**Test.** `IndexNamesTest`.
