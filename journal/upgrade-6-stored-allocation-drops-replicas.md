# upgrade-6: The finalization removed replicas by an action that 0.1.0 stored without effect

The independent test of upgrades found it. An index was left with one copy seconds after the finalization to level 3.

**Cause.** `allocate` waited only for the level, and a stored policy does not say which release stored it.

**Fix.** Below level 3, only 0.1.0 can have stored `number_of_replicas`, so the finalization first removes it. Comparing the versions of the policy and of the level was rejected:
the finalization to level 4 would then disable the policies of 0.4.0.

**Cost.** The stored policy changes. A policy that is restored from a snapshot of 0.1.0 at level 3 or above still applies the action.

**Test.** `PolicyUpgradeTest`.
