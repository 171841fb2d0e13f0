# One copy encodes a range

**Not on main;** the code is in commit 3c681986. It belongs to the storage and write path of that commit, which the column engine replaces or reuses.

The primary encodes, and a replica pays a quarter of that to verify. Three copies cost about 11 µs per document instead of 22.

## Push, not pull

A range is under 1 MB, and any copy can make it itself, so it travels in one one-way message without state in the node. A pull
would have had to poll, because the primary also seals early when its heap is short. A replica that missed a range encodes its rows up to the start of the next
one that arrives, and is then aligned again. Loading 2M container logs, the primaries encoded 300 ranges and the replicas adopted 600.

## Verification

| Replica | µs per document | Catches |
|---|---|---|
| Encodes itself | 7.4 | Everything |
| Decompresses its rows, decodes the range, compares bytes | 2.5–2.7 | Everything |
| **Compares batch checksums, decodes the range, compares a digest** | 1.7–2.0 | Everything but a collision of checksums. It falls back to the row above when batches were gathered differently. |
| Checks only checksums, and trusts the primary's decoding | About 0.3; not built | A deterministic defect of the codec, but no fault of the primary's process or of another release's decoder |

The second figure is from an earlier version of the codec, so part of the difference is the codec's. In its profile, decompressing and comparing rows was a
third of a replica's cost. The last option would save a further quarter of all sealing. It was rejected because re-encoding is the one step that could
destroy all copies.

## What went wrong

- **A range split a request.** A primary that has compacted starts a range at the request's first surviving operation. A replica that had not
  compacted cut its rows there, and no longer found the request's generated ids. The simulator found this within its first mutation run. A range is now extended to the
  end of a request, and `RangeSharingTest` has the case.
- **Newest first defeated sharing.** Under overload rows spill into segments, whose boundaries differ between copies, so all three encoded them.
  Only segments of 0.1.0 are now sealed newest first, and a copy encodes four ranges per turn so that offers do not pile up.
- **A timeout of 9 s was too short.** At saturation the sealing thread gets a fifth of a core, and replicas had adopted only 203 ranges for 141 encoded.
  It is now 30 s. This was not measured again.
- **Evenly loaded shards all sealed in the same second.** The size of a full range now varies by 30% with the shard.

At saturation, sealing falls behind and finishes after the load ends: 14 s after 20 s of load on three nodes of two cores. Rows take the space meanwhile.
