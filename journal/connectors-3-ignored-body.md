# connectors-3: `DELETE /INDEX` with a query deleted the index

Found by the independent test of connectors.

**Cause.** An endpoint that reads no body ignored one.

**Fix.** A route declares that it reads a body, like its parameters. Any other route answers 400, unless the body is `{}`. A check after the handler, which needs no declarations, would come after the deletion.

**Test.** `DocumentApiIT.refusesABodyThatTheEndpointWouldIgnore`.
