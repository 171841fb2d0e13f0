# field-1: A repeated PUT _mapping got 400 after a later document

The independent test of fields found it, as a regression from [request-3](request-3-restated-mapping.md). A restated field stays dynamic, so its path could get members, and the next update was compared with those alone.
An update can now restate either the scalar or the members. One that would make such a scalar explicit, as an alias does, still gets a 400, because its members would no longer be indexed.
`MappingUpdatesTest.acceptsARestatedScalarThatHasGotMembers` shows it.
