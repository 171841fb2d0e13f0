# query-1: A mapping update stopped indexing a path that also has members

The independent test of queries found it, with the labels `app` and `app.kubernetes.io/name`. It was a regression from indexing-7, which kept the members instead of the scalar: JSON cannot define both.
The update now marks the object, and a marked object's scalars stay a dynamic field, also after a restore.

Rejected: a 400, which would forbid every update of such an index; a new mapping key, which 0.2.0 refuses; and indexing the scalar whenever its path has a type, because copies learn of a type at different times.
`MappingChangeTest.keepsIndexingAPathWithScalarsAndMembersAfterAnUpdate` shows it.
