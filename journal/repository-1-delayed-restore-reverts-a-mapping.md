# repository-1: A delayed restore reverted a mapping update

Found by reading the code for retention-5, and shown only in a unit test.

**Cause.** The slower of two requests stored the snapshot's mappings even after the other had completed the index.

**Fix.** It plans no mapping for a complete index.

**Test.** `MappingHistoryTest`.
