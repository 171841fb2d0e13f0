# stress-5: An update crashed the primary, and its retry the next

Found by the independent stress test, also with 24 small updates of 8 MB documents in one bulk. Cause, fix and tests are those of [replication-7](replication-7-update-exhausts-heap.md).
