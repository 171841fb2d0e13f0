# suspects-8: `seqstore ingest` stored lines twice if a pipeline set `_routing` or `_id`

**Found by** the independent test of suspected bugs. With a lost response and a moved alias, 100 lines became 165 to 200 documents, with exit status 0.

**Cause.** After a 412, the command looked up its own ids without routing. Only the server knows the keys that a pipeline derives.

**Fix.** The [server looks up](archive-3-resend-to-an-archive.md), and the command's lookup is deleted. The reason of a proven 412 begins with
"the item is not stored". After an unknown outcome the command follows no other, so an older node cannot mislead it.

**Cost.** Against nodes before 0.5.0 only, such a bulk ends with exit status 1 after `--retry-timeout`. The command no longer needs a read privilege.

**Tests.** `ResendIT.separatesStoredItemsFromAbsentOnes`, `ShipperFaultIT`, `LostResponseIT.ingestFollowsNoUnprovenRedirect`.
