# piped-9: `WHERE` and `BY` saw other values than a text column showed

**Found by** the independent test of ES|QL and live tail. They counted two rows for one, or one for two.

**Cause.** The text's keyword was used in an index where that name is a member of an object, and after `dynamic` had changed from `false`.

**Fix.** The column has no keyword if an index has such a member, which each shard verifies. `hasOriginalDefinition` also compares the mode of the enclosing object.

**Cost.** Such a column reads sources. While a coordinator of 0.4.0 still plans with the keyword, the query gets 503.

**Test.** `EsqlApiIT.filtersAndGroupsATextByTheValuesThatItShows`.
