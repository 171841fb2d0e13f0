# archive-10: An abandoned upload left its blobs in the bucket

Found by the independent test of the archive. An index was deleted, or the coordinator killed, during a slow upload. No listed snapshot had the blobs.

**Cause.** The release cleaned the directory once, and an upload checked its attempt only before it started.

**Fix.** An upload confirms its attempt after its last write, and deletes its own blobs after any failure. No other node knows their id until it answers, so that is always safe. A coordinator that finds its attempt abandoned repeats the release. Blobs still stay if the uploader dies between a late write and that check, and the coordinator is gone too.

**Cost.** One confirmation of the metadata per shard. An upload that ends without a controller quorum is repeated.

**Test.** `ArchiveFaultIT.deletionRemovesTheBlobsOfAnAbandonedUpload`, which was an expected failure, and `StoreFaultTest.uploadOfADeletedIndexLeavesACompleteArchiveOrNoBlob`.
