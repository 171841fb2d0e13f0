# controller-7: Accepted index creations exhausted the controllers' heap

Found by the independent test of the controllers and the catalog. 320 indices from a template with 5,000 fields ended two of
three controllers at the next Raft snapshot, and again at each restart.

**Cause.** The heap holds equal mappings once, but each log entry and snapshot held one copy per index, and was itself copied
several times. Nothing bounded the total.

**Fix.** At feature level 2, a delta encodes each distinct mapping once (`MappingCodec`). A snapshot is joined and written in
buffers of the exact size. `MetadataSizeLimit` refuses growth past 1/24 of the leader's heap. Deletions and the dynamic
fields of acknowledged writes are not refused, and small changes have a reserve.

**Clusters that 0.2.0 filled.** With 512 MB, 0.2.0 crashes at about 400 such indices and a log of 140 MB. Below level 2 a snapshot must
keep every mapping, and buffers of the exact size were not enough. Now MicroRaft's chunks are ranges of the store's array (`StateChunk`), the
log file is written as a stream, an equal mirror is not decoded, and the publisher keeps no large snapshot beside its response. One
and three controllers, with equal and with distinct mappings, then started with 512 MB and deleted every index.

**Cost.** A snapshot is encoded twice, first to learn its size.

**Test.** `MetadataMemoryIT`; `MappingCodecTest`; `LargeMetadataUpgradeIT`.
