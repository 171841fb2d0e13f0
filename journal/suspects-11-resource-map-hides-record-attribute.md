# suspects-11: A resource's map hid a record attribute from its short name

**Found by** the independent test of suspected faults. After one resource with the map `host`, whose only key was `arch`, `host.name:web1` matched 0 of 100 records.

**Cause.** A flattened field resolves every key, and `ViewFields.getVariants` took the first candidate path that resolved.

**Fix.** A key has its precedence only while a live document of the index has it. Shards agree on that through `FieldTypes.mergePresence`, as for untyped paths.
The fetch phase now gets the known types of the query phase, which also resolves the names of `fields` and highlights. `exists` on a pattern decides per key, not per map. It needs no feature level.

**Rejected.** Letting any typed field precede a key needs no agreement, but a record attribute would then hide a key of the resource, against the documented order.
Letting `exists` ignore precedence failed `FieldLimitPropertyTest`.

**Cost.** One term lookup per segment for a contested name, and a second query phase if only some shards have the key. Not measured.

**Tests.** `FlattenedSiblingsTest.hidesAShortNameOnlyWhileAShardHasTheKey`, `OtlpIT.fetchesAShortNameAlikeOnAShardWithoutTheKey`.
