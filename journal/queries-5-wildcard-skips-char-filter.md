# queries-5: Prefix and wildcard terms skipped a `pattern_replace` char filter

**Found by** the independent test of queries. With `.` replaced by `_`, `logger:com.acme.*` found nothing.

**Cause.** `CustomAnalyzer` normalized such terms only with filters that map single characters.

**Fix.** It also applies the char filter `pattern_replace` and the token filter `trim`, as OpenSearch does. The token filter `pattern_replace` differs between releases of Elasticsearch and OpenSearch, and is still skipped. Indexing is unchanged.

**Test.** `KnownSearchBugsIT.appliesAPatternReplaceCharFilterToAPrefix`.
