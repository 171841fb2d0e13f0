# upgrade-search-format: A rollback to 0.2.0 reported every search index as corrupt

A review of the changes since 0.2.0 found that the segment and commit versions had risen without a feature level. `SearchUpgradeIT`, with the real 0.2.0, showed right
answers from every copy through every node in each mixed state: segment messages carry the version, and a file copy has no search files. But 0.2.0 took the new commit for
corruption, and rebuilt through its failure path.

Each format now has its own directory. Both releases already delete the siblings of a missing directory, so neither opens a file of the other.

Rejected: writing the old format until the finalization. The bytes are laid out alike; what changed is how values are indexed. It would keep the wrong values of search-7, search-17 and
indexing-1 and need both query paths, and then all copies would have to be rebuilt at the same moment, instead of rack by rack.

Cost: each upgrade and rollback of a node rebuilds its search indices, and copies on different releases share no segments.
