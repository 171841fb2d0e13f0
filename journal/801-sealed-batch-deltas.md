# Sealed batches as deltas

A replica no longer receives the text pages that it already holds. For text without templates, a sealed batch takes 27 to 30 bytes per document on the network instead of 93 to 145.

## Problem

On 100 machines, the nodes sent 720 bytes per document, and the network took 7.6 µs beside the nodes' 17.9. Of those bytes, 188 were the sealed batch for two replicas. Two thirds of it are zstd pages
that sealing copies from the requests, which each replica has had since it acknowledged them.

## Options

| Option | |
|---|---|
| Each replica seals for itself | No bytes, but 2.8 µs more. |
| The replica sends hashes of its pages | Each replica decodes the directory of every request, at each poll and also where nothing is copied. |
| The primary omits every text page, and the replica asks for those that it lacks | One small request in a group needs a second round. |
| **The primary notes the copied ranges when it seals** | One node decodes the directories, and only if an eighth of the batch is text pages. The replica only copies bytes. |

A range names an input block by its length and checksum, not by its position, because a flush may have gathered the small batches around it on one copy only. The primary compares the bytes of a page, since another
page with the same CRC32C would pass every later checksum. The replica verifies the checksums of the restored batch, and then its operations and digest as before. If it lacks a block, it asks for the whole batch. A primary that has
restarted, or has evicted the ranges, sends the whole batch.

## Figures

100,000 documents, one thread, the best of 25 rounds.

| Corpus, documents per request | Sealed bytes | Sent bytes | Primary, ns | Each replica, ns |
|---|---|---|---|---|
| `bench`, 1,000 | 93.3 | 29.8 | 51 | 63 |
| `bench`, 100 | 94.1 | 30.0 | 183 | 41 |
| `bench --shape mixed`, log-normal around 400 | 144.8 | 27.1 | 73 | 45 |
| The same around 100 | 145.5 | 27.7 | 110 | 49 |
| Reference corpus | 44.4 | 44.4 | 2 | 4 |
| Container logs | 8.9 | 8.9 | 5 | 0 |

**Logs with templates gain nothing,** but their sealed batches are small. For `bench`, 127 of the 720 bytes go. A later run on 100 other machines, at commit 96655e6d, sent about 610, and the threads of the recovery and search lanes took 2.5 cores instead of 4.7. It had other changes too.
