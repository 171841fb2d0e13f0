# A restore brought features of level 3 into a cluster at level 2

**Problem.** Snapshots of a cluster at level 3 were restored through a node of 0.4.0, beside two nodes of 0.3.0. Every direct request for these features got its 400.

| In the snapshot | Result |
|---|---|
| An ingest pipeline | Stored |
| A template with `index.default_pipeline` or a built-in component | Stored. Every write that would create a matching index then got a 400, which shippers discard. |
| A stream with a retention | Stored if the controller leader ran 0.3.0, whose nodes do not apply it |
| A custom analyzer that a later mapping version introduced | 500, and an incomplete index |

**Cause.** Pipelines, template settings and components were checked by their endpoints, which a restore does not pass. Index settings were checked by the controller leader,
which can run 0.3.0. Mappings were checked per transaction, and a restore has several.

**Options.**

| Option | Verdict |
|---|---|
| A new version of the snapshot description at level 3 | It would also stop nodes of 0.3.0. But they could then restore no such snapshot, even one without a new feature, and would delete no data file in its repository. |
| Check everything in the catalog transaction, and let a restore check all its transactions before the first | Chosen. `CatalogLevels` was `MappingLevels`. |

**Remains.** A node of 0.3.0 that receives the restore checks none of this, and stores such templates and retentions.

**Test.** `RestoreFeatureLevelIT`.

**A wrong guess.** A restore from S3 seemed never to resume after the server had been paused. The server had exited during the pause. Repeated, a restore completed after a pause of 45 s, and after an outage of 45 s.
