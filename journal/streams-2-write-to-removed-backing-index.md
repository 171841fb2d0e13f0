# streams-2: Lines for a data stream got 201 in an index that was removed from it

The independent test of the catalog found it. A node that was paused during a rollover and `remove_backing_index` stored 270 to 400 of 400 lines where no search of the stream found them.

**Cause.** A coordinator trusted old metadata because "a data stream keeps its members", which `_data_stream/_modify` had made false.

**Fix.** Writes to a data stream carry the alias epoch. A removal raises it, and waits for the primaries, as taking an alias does.

**Cost.** A removal gets 503 while a primary of the index does not answer, unless it sets `accept_data_loss=true`.

**Test.** `StaleCoordinatorIT.acknowledgesNoLineOfADataStreamInAFormerWriteIndex`; `ExpirySimulationTest` checks that each acknowledged line is in a member.
