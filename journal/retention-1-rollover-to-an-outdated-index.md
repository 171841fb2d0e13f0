# retention-1: A rollover used an index with a replaced policy and mapping

Found by the independent test of retention. A rollover got 503, and the operator later lengthened the retention. The next rollover used the index that the first had left, whose old policy deleted new writes.

**Cause.** The adoption compared only the requests. The index also kept its old start date.

**Fix.** A successor records a digest of its templates, and is used only while that is current. One that 0.2.0 created is compared with the templates directly (template-1). Its age starts at the switch.

**Cost.** The outdated index stays until an operator deletes it, because a client may have written to it by name. A rollover that asks for its name gets 400 until then.

**Tests.** `LifecycleApiIT.rollsOverToAnIndexWithTheCurrentTemplateAndDate`, `ExternalClientsIT.rolloverAdoptsASuccessorOfThePreviousReleaseUnlessItsTemplateChanged`.
