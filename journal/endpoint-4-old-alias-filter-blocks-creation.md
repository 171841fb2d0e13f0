# endpoint-4: An alias filter in a template of 0.2.0 blocked index creation

A lead of an independent test, shown by the test below with `max_expansions`, which 0.3.0 refuses.

**Cause.** Every use of a stored template validated its filters again.

**Fix.** Only new input is validated. A search through such an alias gets the 400 that names the option.

**Test.** `ExternalClientsIT.aTemplateOfThePreviousReleaseMayExceedThePatternLimits`.
