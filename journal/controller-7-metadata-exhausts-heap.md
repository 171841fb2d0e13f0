# controller-7: Accepted index creations exhausted the controllers' heap

Found by the independent test of the controllers and the catalog. 320 indices from a template with 5,000 fields ended two of
three controllers at the next Raft snapshot, and again at each restart.

**Cause.** The heap holds equal mappings once, but each log entry and snapshot held one copy per index, and was itself copied
several times. Nothing bounded the total.

**Fix.** At feature level 2, a delta encodes each distinct mapping once (`MappingCodec`). A snapshot is joined and written in
buffers of the exact size. `MetadataSizeLimit` refuses growth past 1/24 of the leader's heap. Deletions and the dynamic
fields of acknowledged writes are not refused, and small changes have a reserve.

**Remains.** A directory that release 0.2.0 has filled is still read whole, so it can need more heap until the upgrade is
finalized. Before that, every index counts its whole mapping.

**Test.** `MetadataMemoryIT`; `MappingCodecTest`.
