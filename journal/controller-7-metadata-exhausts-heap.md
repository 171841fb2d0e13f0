# controller-7: Accepted index creations exhausted the controllers' heap

Found by the independent test of the controllers and the catalog. 320 indices from a template with 5,000 fields ended two of
three controllers at the next Raft snapshot, and again at each restart.

**Cause.** The heap holds equal mappings once, but each log entry and snapshot held one copy per index, and was itself copied
several times. Nothing bounded the total.

**Fix.** At feature level 2, a delta encodes each distinct mapping once (`MappingCodec`). A snapshot is joined and written in
buffers of the exact size. `MetadataSizeLimit` refuses growth past 1/24 of the leader's heap. Deletions and the dynamic
fields of acknowledged writes are not refused, and small changes have a reserve.

**Remains.** A cluster that release 0.2.0 filled until its controllers crashed does not start with the same heap: with a log of
110 MB, two of three controllers with 512 MB still exit. With 2 GB they start, delete indices and finalize. Below level 2 a
snapshot must stay readable for 0.2.0, and the store, MicroRaft and the publisher each hold it whole. Buffers of the exact size
were not enough; a fix needs all three to stream it.

**Test.** `MetadataMemoryIT`; `MappingCodecTest`; `LargeMetadataUpgradeIT`, which is expected to fail.
