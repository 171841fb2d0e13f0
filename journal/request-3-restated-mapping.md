# request-3: An unchanged PUT _mapping stopped the indexing of some values

The independent test of requests found it, with the field limit between `labels.app` and `labels.app.kubernetes.io/name`. The mark of
[query-1](query-1-scalar-beside-members.md) covers only a scalar that has a type.

The cause is more general: restating a dynamic field made it explicit, and an explicit field takes no paths below it, no variants and no further date formats.
Such a field now stays dynamic. Rejected: more marks, since the update cannot know the untyped paths and would have to mark every field.

Cost: restating a dynamic field no longer sends its unfit values to `_ignored`; they stay searchable.
`RandomMappingChangeTest` now sends `_mapping` back and writes each value again. Without the fix, 9 of its 500 seeds fail.
