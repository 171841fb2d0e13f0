# successor-2: A rollover refused a pending index of 0.2.0 with expanded replicas

The independent test of the fix of template-1 found it. A named rollover got 400, although the template had not changed.

**Cause.** The comparison with the template included `number_of_replicas`, which `auto_expand_replicas` overrides.

**Fix.** It omits that setting if the template has `auto_expand_replicas`.

**Test.** `ExternalClientsIT.rolloverAdoptsASuccessorOfThePreviousReleaseUnlessItsTemplateChanged`.
