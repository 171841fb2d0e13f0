# upgrade-7: an alias filter was unreadable after a rollback

**Found by** the independent test of the upgrade.

**Symptom.** At feature level 2, an alias with `_name` or `has_value` in its filter got 200. After a rollback to 0.3.0, every search of it got 400.

**Cause.** The check of a change's feature level knew settings, mappings and policies, but not the filters of aliases and of templates' aliases.

**Fix.** `AliasFilterLevels` checks them with the real parser. It lists the query types of 0.3.0, so a new one is refused by default. A filter that 0.4.0 has already stored passes,
or the write that creates an index from its template would get 400, as in [upgrade-4](upgrade-4-stored-rate-limit-refuses-writes.md).

**Test.** `writesUnderAStoredRateLimitAndRollsAnAliasFilterBack` failed without the fix.
