# Running beside release 0.4.0

The work of entries 800 to 893 was written as part of feature level 3. Commit ef43bdc2 became release 0.4.0 without it, so each of its changes to a format or message had to
wait for level 4, or go.

| Change | With a node or the data of 0.4.0 | Decision |
|---|---|---|
| Search format 12 ([810](810-index-bytes.md)) | Each archive refused searches until it was mounted again, and so did a new archive after a rollback. Every index was rebuilt. | Reverted |
| Sealed batches as deltas ([801](801-sealed-batch-deltas.md)) | Neither side could decode the other's message. | The request has a trailing flag, which is set from level 4 on and selects the encoding of the answer. |
| Limits in a tail's cursor | Cursors were refused or misread. | The limits follow the old bytes, and exist from level 4 on. |
| Limits in a tail's search | 0.4.0 read the array as 0, and **delivered old lines again** with status 200. | A shard without a limit has the old number. |
| The credential versions of an async search | A fetch through 0.4.0 failed to decode. | Without them, the searching node uses its own metadata. |
| The set of an owner's API keys | Each release ignored the other's announcement of a deletion. | The old records are announced below level 4, and always obeyed. |
| Compressed metadata deltas | Nothing: the poll asks for them in a trailing field. | Unchanged |

## The search format

| Option | Verdict |
|---|---|
| Read 11 and 12, and write 12 | An archive is a copy of the shard's segments, so a rollback needs a writer of 11 too. |
| Two writers and two readers, chosen by the level | Two sorted lists, two hash functions and two kinds of keyword hashes, also across a merge, for about 3 bytes per document. |
| **Keep 11** | No rebuild in an upgrade, and the two releases pull each other's segments. |

The Rice codes, the groups of 512 values, the shorter hashes, wyhash and the groups of unique keywords went; commit 8e46af30 has them. By the table of entry 810 they saved 3.3 of the 70 bytes of a
reference document. The choices that need no new bytes stay: templates from 4 values, hashed tokens from 16,384 documents, and larger builders.

## What went wrong

A search of the diff for calls of `WireWriter` and `WireReader` found every row but the tail's search, whose positions travel in the JSON body. `Level3UpgradeIT` found that one in its first mixed step.

The fixtures named 0.4.0 had been written by the later build, so they showed nothing. The real build wrote the present ones. `ArchiveFixtureIT` also accepted a refusal for another search format; it now requires the answers.

## Tests

`Level3UpgradeIT`, `RollingUpgradeIT.upgradesFromARealReleaseUnderLoad`, `ArchiveFixtureIT` in both directions, `FormatFixtureIT`, `SealedBatchDeltaTest`, `TailCursorTest` and `CredentialVersionsTest`.
