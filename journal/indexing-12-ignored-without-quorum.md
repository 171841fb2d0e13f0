# indexing-12: Searches on _ignored and copy targets missed undecided values

The independent test of indexing found it. Metadata fields skipped the check for undecided paths, and only the top level of a template was searched for `copy_to`.
Both now get a 503. Hits still show the `_ignored` paths known so far, or every fetch would fail without a quorum. `MappingChangeTest` shows it.
