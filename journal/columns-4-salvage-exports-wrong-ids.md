# columns-4: A salvage exports wrong ids and reports a repair

**Found by** the independent test of the column storage. After one zeroed sector in the 216 KB metadata of a sealed batch, 16 ids were missing and 4 had never been written.
One damaged byte could do the same, because CRC32C gives some errors 190,235 bytes apart one syndrome.

**Cause.** `BatchRepair` took the first byte that explained the checksum, and confirmed it with that checksum. The rebuild from the id index was then skipped.

**Fix.** All candidates are tried, and exactly one must be confirmed. `RepairVerifier` checks the invariants of the metadata: ascending numbers, one source per document, and keys that are text.
`BatchIdVerifier` compares it with the id index in both directions. Otherwise the metadata is rebuilt, or reported as lost.

**Rejected.** Refusing each repair that the id index cannot confirm would lose the ids of a batch for one flipped bit, if it has routing values or is only in the log. There the invariants
reject zeros and random bytes, but not other text, so the command prints the sequence numbers to review. A digest of the metadata would close that, and needs a new format.

**Cost.** A salvage reads the id index once per candidate. An id or routing value with U+0000 prevents the repair of its batch's metadata.

**Test.** `SalvageSweepTest#everyDamagedSectorIsRepairedOrReported`, `#repairThatContradictsTheIdIndexIsReplacedByARebuild` and `#damagedByteWithAnAmbiguousSyndromeIsRepaired`.
