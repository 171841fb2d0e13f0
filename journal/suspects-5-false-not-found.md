# suspects-5: One false 404 made the deletion of an index delete its archive

Found by the test of earlier leads. A gateway answered one look-up of the description with 404.

**Cause.** An absent description counted as an unfinished upload. The replacement of an attempt made the same mistake, and could delete the only snapshot of a replaced history. In a directory, a false look-up let a new snapshot overwrite one of its name.

**Fix.** A release records that the index was archived, and then removes only the pin. An attempt is deleted only after a conditional write has proven it incomplete, or in a directory after four look-ups. A complete attempt is deleted only if it has the histories that the release recorded. Release 0.4.0 ignores both new keys, and its entries take the path of an attempt. In a directory, a new snapshot also checks the listing.

**Cost.** One write per abandoned attempt in S3.

**Test.** `StoreFaultTest.archiveStaysWhenAClientDeletesItsIndex`, `archiveStaysWhenAClientDeletesItsIndexBeforeTheSwitch`, `archiveOfAnotherHistoryStaysWhenTheUploadIsRepeated` and `snapshotReplacesNoneOfItsName`.
