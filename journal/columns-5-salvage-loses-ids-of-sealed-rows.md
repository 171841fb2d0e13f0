# columns-5: A salvage cannot rebuild a sealed batch of rows

**Found by** the independent test of the column storage. Eight damaged bytes of metadata lost the ids of 20,000 created documents with unique field names.

**Cause.** `SourceScanner.recoverBlocks` compressed the rows again, in full blocks. Sealing copies whole row blocks and closes a short one before them, so the rebuilt batch had other
lengths and another checksum.

**Fix.** The scanner returns each row block as it is stored, like a column block. The rebuild no longer depends on the compressor.

**Cost.** None.

**Test.** `SalvageSweepTest#metadataOfSealedRowsIsRebuilt`.
