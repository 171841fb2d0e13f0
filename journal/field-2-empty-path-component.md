# field-2: A key with a leading or trailing dot stopped the migration script

The independent test of fields found it. Such a path gets a dynamic type, and `_mapping` shows it, but no explicit field can have its name.
An update now skips it if it restates a dynamic field of the index or of the copied list. `MappingUpdatesTest.acceptsARestatedPathWithAnEmptyComponent` shows it.

The fix of [request-7](request-7-copy-makes-fields-explicit.md) had also copied OpenSearch's field limit, which can exceed an `int`. The script now copies only that of seqstore.
