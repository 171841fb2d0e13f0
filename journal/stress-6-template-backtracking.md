# stress-6: A field name stopped all indexing

The independent stress test found it with `*_*_*_*_id` and 1,000 underscores. It has the cause and the fix of
[indexing-6](indexing-6-template-backtracking.md). `DynamicRulesTest.boundsTheTimeOfAFailingPattern` shows it.
