# leads-20: A restored template with `aliases` blocked its data streams

**Found by** [the checks of the remaining fixes](952-checks-of-the-remaining-fixes.md). After a restore of global state, writes to new data streams of that template got 429.

**Cause.** Release 0.4.0 stored such a template, and [a restore accepts what was already invalid](streams-9-restored-component-breaks-template.md). The creation of a backing index refused its aliases.

**Fix.** A backing index takes no aliases from a stored template, which also covers an upgraded cluster. The restore warns. Storing such a template, or a rollover with `aliases`, still gets 400.

**Rejected.** Refusing the restore: nobody can edit a snapshot, so its pipelines and policies would be lost too. Removing the aliases during the restore: a component can also serve a template of plain indices.

**Test.** `RestorePlanTest.restoredTemplateWithAliasesCreatesDataStreams` failed without the fix.
