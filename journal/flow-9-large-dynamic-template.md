# flow-9: One document under a large dynamic template crashed a node

Found by the audit for [tenant-4](tenant-4-long-setting-names.md). A template of 75 KB and a document with 900 names exhausted 512 MB during indexing.
So did a `copy_to` with 400,000 times `{name}`.

**Cause.** Each path holds a copy of its template's definition. The limits on typed paths and the parser's cache of untyped ones assumed a small definition.

**Fix.** Both count the size beyond an ordinary definition. Past 1/64 of the heap, further paths are indexed as past the field limit, and stay searchable.
Repetitions of `{name}` count toward the limit on a mapping's paths. Limiting only the typed paths moved the crash to the cache.

A template with 100,000 `match` patterns made its index unsearchable: a chain of predicates overflowed the stack. They are now a list.

**Test.** `ExpensiveRequestsIT.indexesManyPathsUnderALargeDynamicTemplate`, `DynamicRulesTest.matchesTheLastOfManyPatterns`.
