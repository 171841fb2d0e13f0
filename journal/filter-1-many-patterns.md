# filter-1: A `filter_path` of 2,000 patterns could take a minute

**Found by** the [sweep of limits](950-general-and-restored-tests.md), against documents with 200,000 objects.

**Cause.** Each name in the response was compared with each pattern that could still match.

**Fix.** The patterns form a trie, and a name is looked up among a node's literal segments. Old and new code agreed on 300,000 random pairs of a filter and a document.

**Rejected.** Caching the result for each name: a response with distinct names would fill the heap and gain nothing.

**Remains.** Distinct segments with a wildcard after the same prefix, such as `**.*a1*,**.*a2*`, are still compared one by one. That work is [throttled and cancellable](tenant-6-pattern-matching-occupies-threads.md).

**Test.** `FilterPathTest`.
