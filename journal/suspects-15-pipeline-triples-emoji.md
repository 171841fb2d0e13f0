# suspects-15: a pipeline tripled the size of each emoji

**Found by** the independent test of suspected faults. 2 MB of emoji exceeded a limit of 4 MB.

**Cause.** Jackson writes a surrogate pair as two escapes by default.

**Fix.** `IngestDocument.encodeJson` enables `COMBINE_UNICODE_SURROGATES_IN_UTF8`. An unpaired surrogate stays an escape.

**Test.** `ProcessorsTest.encodesSupplementaryCharactersAsFourBytes`.
