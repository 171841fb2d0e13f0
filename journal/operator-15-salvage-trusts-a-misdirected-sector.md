# operator-15: A misdirected sector made a salvage skip intact batches

**Found by** the independent test of the operator's tools. With one sector replaced by another, 20,003 of 120,003 documents were exported, and 40,000 were dropped without a message. A sector of another index added its documents.

**Cause.** The scanner took every batch with a valid checksum for one of the segment. A misplaced one ended the range of the parity repair, could span intact batches, and raised the next sequence number above theirs.

**Fix.** `BatchLocator` first decides where the batches are, and any other batch counts as damage, which parity repairs.

- It uses the segment's index if the entries cover the file exactly. A checksum alone would accept a misdirected sector of the index too.
- Otherwise it searches the data, and keeps the disjoint, ascending batches with the most intact bytes.
- Metadata of another batch can equal the index entry. If its blocks then fail, parity is tried on the first sector. A whole batch within one sector passes all that, so the manifest's digest is compared, and the range is reported for review.

**Not covered.** Without the index, a misplaced batch that fits the order is exported. That takes damage to two files.

**Cost.** Without its index, a segment is read twice.

**Test.** `SalvageMisdirectedSectorTest`.
