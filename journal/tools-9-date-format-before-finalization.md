# tools-9: A date format that 0.2.0 cannot parse was stored before the finalization

Found by the independent test of the operator's tools. After a mapping update with `8epoch_second||8strict_date_optional_time`
and a rollback, every search of the index got 503.

**Cause.** The fix of backup-16 accepts the prefix `8` on every alternative, at any feature level.

**Fix.** Below level 2, a client's mapping or template gets 400 if 0.2.0 would fail on such an alternative. Stored mappings and
templates, which release 0.1.0 accepted, are not checked, so their rollovers continue.

**Test.** `MappingLevelsTest`.
