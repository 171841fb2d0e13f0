# Unreadable mappings, failed look-ups and erasure

## Mapped reads

HotSpot turns SIGBUS into an asynchronous `InternalError` only in plain loads and in `copyMemory`. The search index passed a mapped
`ByteBuffer` to `CRC32C`, whose intrinsic aborts the JVM. The id index and the segment index already copied to the heap first.

| Option | Outcome |
|---|---|
| `pread` for every read | Safe, but a system call for each block of postings. Not tried. |
| `pread` for the verification only | Keeps a descriptor per segment, and verified pages can still fault later. |
| **Copy each page to the heap to verify it, and catch `InternalError` around a search** | One more copy of 16 KiB per page and minute; not measured. |

A truncation has a second effect: the rest of the last page reads as zeros, without a signal, and that page may already be verified. A search now
reads each segment's trailer before and after it runs. The first draft checked after the shard's result was merged into the node's. The
coordinator would have retried that shard and counted it twice, so the check precedes the merge.

The integration tests run with C1. With C2, 40 truncations at random lengths under two searching clients gave 18,354 correct answers, no
other response and no crash. 27 were detected by a signal and 13 by the trailer.

An unreadable mapped page of a copy used to write the `corrupt` file, unlike a failed `pread` (121). Both now leave the decision to the next start.

## Look-ups

`Files.exists` returns false after any error. `FileLookups` reports absence only for `ENOENT`, and the forbiddenapis plugin rejects the other calls; Error Prone
has no configurable check for that. The audit found these consequences of a wrong "absent":

- `security init` took the CA key and the admin credential for missing.
- `cluster start` took an existing cluster for a new one.
- A copy's directory was deleted without the marker that makes the deletion atomic.
- The search index was discarded, which cost only time.
- A start deleted a directory without a manifest as an interrupted creation, and then trimmed that copy's log records. They are now retained.

## Erasure

Recycled log files keep old records beyond their written end, so `_forcemerge` and `_flush` left deleted sources on disk (`ErasureIT`).
Zeroing files before their reuse would double the log's writes. Instead `_forcemerge` stops the recycling of existing files, seals the log, flushes
all copies and deletes those files. Deleting the spare files alone has a race: a concurrent commit can recycle one first.
