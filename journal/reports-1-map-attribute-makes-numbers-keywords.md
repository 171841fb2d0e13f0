# reports-1: A map attribute made dotted numbers keywords

**Found by** the independent test of field types and dates. After one record with the map `http`, `http.request.body.size >= 500` found 90 and missed 1000.

**Cause.** Every path below a flattened field was its key, also a dotted name beside it in an object without subobjects. In the other order, the map was not flattened, so both had types.

**Fix.** Such a name, a *sibling*, is a dynamic field. A path has one type, so the key of the same path gets it too.
`TypeVerifier` treats a segment that has that key as unsettled, which indexes it again as it does for untyped values.

- The search format stays 11, and 0.4.0 indexes a sibling as a key. So the rule is part of the mapping version: from feature level 4, a new index or an update gets the hidden root parameter `_typed_siblings`.
  Only operations of such a version propose a type, so a rebuild changes no answer. 0.4.0 cannot parse the parameter, and a restore below level 4 is refused.
- Values that 0.4.0 indexed stay keywords until their path gets a type, and are then indexed again. In an existing archive they stay keywords.
- The upload of one shard can give a type to a key of another. `ArchiveProcedure` then uploads again.
- Past the field limit, a sibling is untyped. It is also recorded as a key, which tells it from a key that preceded its flattened field and must be indexed again.
- A key that no live document has is unmapped for sorts and aggregations, so it does not conflict with a number in another index.
- Found by reading: the key `type.code` of a map `error` beside the explicit `error.type` had no enclosing field, and indexing threw.

| Rejected | Why |
|---|---|
| Format 12 | Archives of 0.4.0 must stay searchable. |
| No flattened maps in the OpenTelemetry template | Maps with unbounded keys would use up the field limit, and other mappings keep the bug. |
| The key as a further variant of the path | Aggregations read one variant, so they would omit the map's values. |
| The cluster's level as the switch | A rebuild after the finalization would change the answers of an idle index. |

**A mistake in the first version.** `RandomMappingChangeTest`, changed to `"subobjects": false` and to compare only the copies, failed in 2 of 300 runs.
A search answered before untyped keys were indexed again, because a sibling past the limit counted as settled. All 300 pass now.
Without `_typed_siblings`, one fails: an update that flattens `labels` makes an unindexed `labels.app` `_ignored` on one copy.

**Left, by reading.** If one tail or merge has an untyped key from before its map's type and a sibling of that path past the limit, the key is not indexed again, and queries on the map's own name miss it.

**Cost.** Each new sibling indexes the segments with its key again, and searches that name it wait for that. With siblings, a new catalog or tail costs one term lookup per sibling and segment.
A sibling's keywords are never hashed, and its numbers are not read from the sources. None of this was measured.

**Tests.** `FlattenedSiblingsTest`, `OtlpIT.keepsTheTypesAndShortNamesOfAttributesBesideMaps`, `TemplateUpgradeIT.typesTheSiblingsOfAMapOnlyAfterFinalization`, `ArchivedSearchIT.indexesAKeyUnderTheTypeThatAnotherUploadDecides`.
