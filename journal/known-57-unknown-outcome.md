# known-57: A retried write can end with `outcome unknown` (narrowed)

**Found by** the history checks: 5 of 90 million operations. The answer is true and loses nothing, but a shipper that resends items without ids can store them twice.

**Wrong guess.** The evidence was thought to be gone in every case. In five of them it was only not used.

| Case | Now |
|---|---|
| The item stored nothing, and would now succeed | The request's only batch lacks it, so it had no effect. It is deferred, and the coordinator sends it in a new request. |
| The item stored nothing, and a later item wrote the document | It is resolved against the version that the later operation names as its predecessor. |
| The last term has a hole, and the document has any later write | Only a write of that term can have built on the original. The promotion notes the ids above the hole. |
| The retry crossed two failovers, and the document has a write of those terms | The ranges of each term show whether it can have a hole. |
| An update survived above the last term's hole, which held other documents | The promotion notes the predecessor that each operation names. If that is unchanged once it is stable, the stored outcome is true. |

**What remains.** An update that survives above a rolled-back write of its document was computed from a version that no history holds. So neither `created` nor `updated`
is known to be true. A rolled-back write on which an acknowledged one was built has taken effect, but its sequence number and version are gone. Both need a replica
that received one primary's batches out of order. Only another protocol removes them, in which writes to one document wait for each other. An operation that
was compacted has no result either, and keeping it would break the erasure by `_forcemerge`.

**Cost.** 20 bytes of heap per operation above a hole, for one term.

**Test.** `RetryScenarioTest#itemThatStoredNothing*`, `#rolledBackWriteExecutesAgain*`, `#retriedUpdateKeepsItsOutcome*` and `#retryAcrossTwoFailovers*`.
`#retriedUpsertHasAnUnknownOutcomeAfterTheDeleteBeforeItIsRolledBack` asserts the remaining 503. That is no bug: the answer is true, and making writes wait for their predecessor would serialize hot ids.
