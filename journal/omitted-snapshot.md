# omitted-snapshot: A snapshot that listings omitted lost its files

**Found** while [archive-6](archive-6-truncated-listing.md) was fixed, and listed as a known issue.

**Cause.** A deletion knew the other snapshots only from two listings, and deleted every increment that those did not use.

**Fix.** A bucket has the object `snapshots.names`, to which a snapshot adds its name before it begins. A deletion also looks up each of those names that the listings lack.
Each snapshot and deletion rewrites the object with the names that exist, under the lock and with a condition. It can only add to what is kept, so it needs no feature level, and release 0.4.0 ignores it.

**Rejected.** Deleting only the increments of the deleted snapshot: the omitted one can share them.

**Remains.** A snapshot of an earlier release is recorded only once a snapshot or deletion of this release has listed it. The pins of other clusters are still found by two listings. A directory is trusted to list its files.

**Cost.** Three more small requests per deletion, and five per snapshot, two of them listings.

**Test.** `StoreFaultTest.deletionKeepsTheFilesOfASnapshotThatListingsOmit`, which was an expected failure, and `deletionKeepsTheFilesOfAnOmittedSnapshotOfAnEarlierReleaseThatWasListedOnce`.
