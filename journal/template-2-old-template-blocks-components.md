# template-2: A template of 0.2.0 blocked updates of its component templates

Found by an independent check of the fixes of endpoint-4 and retention-6.

**Cause.** The update applied the checks for new input to its composition with each stored template.

**Fix.** Filters, exemptions and unsupported settings are checked only in the request.

**Test.** `ExternalClientsIT.aTemplateOfThePreviousReleaseMayExceedThePatternLimits`.
