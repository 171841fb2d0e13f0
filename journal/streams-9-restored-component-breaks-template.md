# streams-9: A restored component broke a newer template

**Found by** the independent test of data streams. The component of the snapshot lacked a normalizer that a newer template used, and no new stream could be created.

**Cause.** A restore checked only the patterns of composable templates.

**Fix.** `Templates.rejectBrokenCompositions` validates each template that would combine restored and stored parts, with the code of a `PUT`. The restore fails before it changes anything.

**Rejected.** Validating every template: a snapshot of an earlier release can hold one that is refused today, and must stay restorable. A template counts only if it was valid before.

**Test.** `RestoreIT.refusesAComponentThatBreaksANewerTemplate` and `TemplatesTest.refusesARestoreOnlyIfItBreaksATemplate`.
