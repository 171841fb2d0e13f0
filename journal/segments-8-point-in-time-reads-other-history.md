# A point in time returned documents of another history

Found by the independent test of the search index. A point in time on a copy that had failed fetched its hits from a force-promoted copy, and returned documents that did not match its filter.

`RemoteSources` refuses a read of another history, but compared the stale id of [segments-7](segments-7-stale-history-id.md), which has the fix and its cost. The search now gets 404.
A view of the promoted copy itself stays valid, because the new history contains its operations.

`RetainedHistoryTest#historyIdFollowsAForcedPromotionButNoFileCopy` shows the id that both sides compare.
