# streams-3: Pausing a retention deleted the earlier indices of its stream

The independent test of the catalog found it. With `prefer_ilm: false`, `"enabled": false` let a shorter policy delete all lines within seconds.

**Cause.** The policy was the fallback whenever no enabled retention was found. The same happened after deleting the retention, removing a backing index, and restoring one without its write index or under another name.

**Fix.** A paused retention still replaces the policy. Without any retention, the policy of a present or former backing index with `prefer_ilm: false` runs without its deletion, and `_ilm/explain` says so.

Rejected: detaching the policy when the retention goes would also stop the rollovers.

**Cost.** A stream with `prefer_ilm: false` that never had a retention no longer expires by its policy, unlike in Elasticsearch.

**Test.** `ExpiryPlannerTest.pausedOrRemovedRetentionRevivesNoPolicy` and `renamedCopyOfABackingIndexRevivesNoPolicy`.
