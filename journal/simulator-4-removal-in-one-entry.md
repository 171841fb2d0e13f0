# simulator-4: A check refused an operator's removal of a former primary

**Found by** the simulator, in seed 700350300: "a primary stopped being a candidate before its successor had acted".

**Cause.** The check was wrong. A stalled controller planned a primary's resignation, its absence and the removal of its node in one log entry.
In three entries they give the same state, which the check accepted: an operator may declare an eligible copy lost while a primary runs.

**Fix.** The check excepts a node that an operator has declared lost, that is absent or removed, and whose copy is unassigned.

**Test.** `EvidenceScenarioTest.formerPrimaryIsRemovedInTheLogEntryOfItsResignation`.
