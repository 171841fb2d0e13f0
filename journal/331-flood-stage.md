# One full disk does not stop a shard

In 0.1.0 a primary refused writes while any in-sync copy's disk was at the flood stage, and the metadata did not have that state. One full
disk of three stopped all writes under green health, and killing its node restored them. `FloodStageIT` reproduced it.

| Option | Outcome |
|---|---|
| Fail the copy | A failed copy is removed even below the minimum, stops serving reads, and needs a restart. |
| Remove it from the pressure that peers already report | Works without a quorum only up to the compare-and-set, and health would still not know. |
| **A fourth `DiskState`, which removal, admission and resignation read** | Uses the removal for slow copies, which already respects the minimum. Health, placement and the simulator see the same value. |

The state takes up to two seconds to reach the metadata. Writes in that interval could be admitted, refused or delayed. Admitting them
would fill the disk if there is no quorum. Refusing them returns 429 under green health. They are delayed, up to the existing admission deadline of 5 s.
In `FloodStageIT` no bulk is rejected while a primary's node leaves.

There is no hysteresis. A copy that catches up into the watermark stops again, and it is not required until it has caught up.
