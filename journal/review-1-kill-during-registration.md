# review-1: A second kill during the registration counted as a reboot

Found by the second reader of the tests, once the simulator's waiver no longer relied on the controller's own verdict (1 of 12,000 seeds).

**How it showed.** A node was killed, restarted, and killed between the commit of its registration and its first record in `path.runtime`.
Its copy then waited for the other candidates, as after a power loss. Nothing was lost.

**Cause.** The record named the incarnation before the registered one, so it was no evidence.

**Fix.** Before it registers, a process adds its random id to a list in that file, which its first position replaces. A registration carries
the earlier ids of the list. If the registered process is among them, it appended nothing, and its first position is final. The simulator's waiver is gone.

**Rejected.** Accepting the record of an earlier incarnation: a later one may have run on another machine, or failed to write its record.
Reusing the process id: a stale record would give one incarnation to two processes.

**Cost.** A field at the end of the registration, which a leader of 0.2.0 ignores. A process that can neither replace nor delete its list exits.

**Test.** `EvidenceScenarioTest.copyThatIsKilledAgainDuringItsRegistrationIsPromotedAlone`, `LogPositionRecordTest`.
