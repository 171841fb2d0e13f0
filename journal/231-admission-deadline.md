# Failed writes on a saturated disk

The wait for the in-flight limit had no deadline, so queued writes timed out with an unknown outcome; they now get 429 after at most 5 s.

## Problem

One run of entry 140 failed 55,000 documents while every fsync took seconds, and its errors were not recorded.
`SaturatedDiskIT` recreates the conditions: 2 s per fsync on all nodes, and 100 concurrent writes of 500 KB. The old code
failed writes with 503 and `outcome unknown`. We cannot prove that the original run failed in the same way.

A primary queued up to a sixteenth of its heap, and replicated 4 MiB per fsync. After 10 s the coordinator took the attempt for
lost and sent a second one, to the end of the same queue. From then on a 429 was impossible, because the first attempt might
still execute.

## Options

- A longer attempt timeout only moves the failure to the client's timeout. Not built.
- Refusing at once by a predicted wait needs a rate estimate, which is wrong exactly when a disk stalls, and immediate retries
  waste CPU (entry 042). Not built.
- Chosen: the attempt carries the time that its coordinator will wait, and the primary refuses it after half of that. The same
  deadline replaces the count of delays for a full indexing backlog.

An attempt that follows an uncertain one cannot be refused usefully. It skips the backlog delay, goes to the front of its
shard's queue, and may exceed the memory limit by a quarter. That part's own effect was not measured.

The test now sees only 201 and 429, and the index holds exactly the acknowledged documents. A write that has its sequence
numbers can still end as unknown, if the disks need longer than the rest of its timeout.
