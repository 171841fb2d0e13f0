# audit-6: Long date formats exhausted the heap, again after a restart

Found by the independent test of earlier fixes. A dynamic template with a format of 69 KB and a document with 900 names exhausted 512 MB.
Fifteen explicit mappings of 220 KB with distinct formats exhausted 256 MB.

**Cause.** Each field retained its own compiled format, which takes up to hundreds of times the heap of its text. The limits of [flow-9](flow-9-large-dynamic-template.md) count the text.

**Fix.** One bounded cache holds compiled formats and the regular expressions of dynamic templates. A mapping refers to them weakly, and compiles one again after its eviction.
Sharing equal formats alone would not cover distinct ones, and a limit alone would not cover stored mappings.
A new pattern has a length limit, which bounds one compilation and the recursion of optional sections.
The limit first applied to stored templates too, which stopped their rollovers (`ExternalClientsIT.aTemplateOfThePreviousReleaseMayExceedThePatternLimits`).
Searches have the same limit; they refused a field whose own format had more than 1,000 characters.
A regular expression that overflows the stack counts as no match, like one that backtracks too much.

**Cost.** Patterns beyond the cache, one character per 4 KB of heap, are compiled again after a garbage collection.

**Test.** In `ExpensiveRequestsIT`: `indexesAndSearchesManyPathsWithALongDateFormat`, `storesMappingsWhosePatternsCompileToMoreThanTheHeap` and
`refusesPatternsThatExhaustTheHeapOrStack`. `DynamicRulesTest.aRegexThatOverflowsTheStackDoesNotMatch`.
