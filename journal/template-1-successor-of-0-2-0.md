# template-1: A pending successor of 0.2.0 was used although its template had new settings or aliases

Found by an independent check of the fix of retention-1.

**Cause.** Such an index has no digest of its templates, and only its policy and mapping were compared.

**Fix.** It must also have every setting and alias of the templates. One that they have dropped goes unnoticed, except for the policy, since it could come from the request.

**Test.** `ExternalClientsIT.rolloverAdoptsASuccessorOfThePreviousReleaseUnlessItsTemplateChanged`.
