# leads-4: A deletion by query across a file copy deleted other documents

Found by the independent test of earlier leads. About 9,900 documents that never matched were deleted.

**Cause.** A file copy replaced the content behind the `History` that open views held, so their sequence numbers named other operations.

**Fix.** A `History` belongs to one content, and each read fails once that is replaced. This covers every reader, which closing search contexts would not. A scroll or point in time then gets 404, and `_delete_by_query` 503.

**Cost.** One volatile read per history read.

**Test.** `ReplacedHistoryIT`.
