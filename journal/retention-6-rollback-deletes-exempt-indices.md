# retention-6: A node of 0.2.0 deletes indices that 0.3.0 exempts from their policy

Found by the independent test of retention. After one node was rolled back, it deleted an index with `index.lifecycle.skip`, and one whose template had reset the policy with `null`.

**Cause.** The live node with the lowest name runs all policies, and 0.2.0 ignores both settings.

**Fix.** Both get 400 below feature level 2. The message names the empty policy name, which every release obeys.

**Open.** 0.2.0 also deletes an expired index that only `is_write_index` or an invalid policy protects, as it did before the upgrade. Refusing `is_write_index`
would stop Logstash during an upgrade, and after a full rollback no code of 0.3.0 runs.

**Test.** `ExternalClientsIT.exemptionFromAPolicyIsRefusedOrSurvivesARollback`, whose last assertion is expected to fail.

**Closed** in 0.4.0, which [has no feature level 1](600-dropping-feature-level-1.md).
