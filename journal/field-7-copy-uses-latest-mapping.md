# field-7: A copy does not find values that its latest mapping excludes

The independent test of fields found it: after `"dynamic": false`, an index still finds its earlier variants and paths past the limit, and a copy by the migration script does not.

No copy through searches and writes can match the original. Two documents with the same source, one written before the update and one after, are indexed differently, and a hit does not tell which is which.
Turning `dynamic` off after the copy would index the values that the original excludes. A restore keeps the mapping version of each document, so the migration guide now refers to it.
`FieldTypesIT.findsInACopyWhatTheLatestMappingExcludes` shows it.
