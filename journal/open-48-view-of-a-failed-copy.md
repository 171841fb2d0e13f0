# open-48: A point in time failed although another copy had its sources

**Found by** reading the code; it was listed as a limit. After its copy had failed, a scroll or point in time got 503 or 404.

**Causes.** It asked one other copy, and took its 404 as final, although copies compact independently. And a batch was refused if that copy had compacted further than the failed one, even if not beyond any view.

**Fix.** After a 404, `RemoteSources` asks every in-sync copy. A batch must cover only the oldest open view of the failed copy, which its leases name. The message is unchanged.

**Not covered.** If every other copy has compacted beyond the view, no copy has its sources. Preventing that needs leases on all copies, and their disk space.

**Test.** `HashedKeywordIT.pointInTimeOfAFailedCopyFindsTheCopyThatHasItsSources`.
