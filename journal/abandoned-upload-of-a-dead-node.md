# An abandoned upload left blobs if its node and its coordinator died

**Found** while [archive-10](archive-10-abandoned-blobs.md) was fixed, and listed as a known issue.

**Cause.** The release of an attempt ended after one deletion. Only the uploader and the coordinator knew that a blob could still follow.

**Fix.** The release stays in the metadata until each data node has confirmed that it runs no upload of that snapshot, and a deletion has followed. The deletion is also repeated when such a node becomes absent.
What stays is a release that cannot delete a complete snapshot, because a repeated expiry would delete an archive whose mount a client has just removed in order to restore it.

**Rejected.** Deleting every directory without a description: it can be the running upload of another cluster.

**Cost.** One request to each data node per abandoned attempt, and an entry for as long as a data node is absent. Nodes of 0.4.0 are not asked, and end a release after one deletion.

**Test.** `S3RepositoryIT.deletesTheLateBlobOfAnAbandonedUploadWhoseNodeDies`.
