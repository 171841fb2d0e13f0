# retention-9: A restored template took over a live data stream

Found by the independent test of retention. `include_global_state` stored a template without `data_stream` that a `PUT` refuses. Later backing indices took its short policy and were deleted.

**Cause.** The restore checked only for overlaps of equal priority.

**Fix.** It runs the same check as `PUT`, on all its templates together, and gets 400 before any change.

**Test.** `RestoreIT.refusesATemplateThatDetachesADataStream`.
