# review-1: A second kill during the registration counts as a reboot (open)

Found by the second reader of the tests, once the simulator's waiver no longer relied on the controller's own verdict (1 of 12,000 seeds). Not run on real processes.

**How it showed.** A node was killed, restarted, and killed between the commit of its registration and its first record in `path.runtime`.
Its copy then waited for the other candidates, as after a power loss. Nothing is lost.

**Cause.** The record names the incarnation before the registered one, so it is no evidence.

**Not fixed.** Accepting the earlier record is unsafe: a process that cannot write its record continues, and leaves the same earlier record.
A fix must first make that failure delete the record or end the process. It was not attempted.

**Test.** `EvidenceScenarioTest.copyThatIsKilledAgainDuringItsRegistrationIsPromotedAlone` is an expected failure.
