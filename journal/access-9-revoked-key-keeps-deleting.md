# access-9: A deleted API key kept deleting documents

Found by the independent test of access. A background `_delete_by_query` went on for as long as it had matches.

**Cause.** The copy of a request that a background task keeps had lost the means to authenticate again.

**A first fix was incomplete.** It compared the credential with the node's own metadata before each batch. A node that reaches no controller learns of a revocation only by its announcement or by the end of
its lease, so there the deletion still ran to its end.

**Fix.** A request, and its copy, holds the filter that authenticated it. `RestRequest.confirmAuthorization` runs that filter again, and requires unchanged privileges. A deletion calls it before each batch,
and `_async_search` and `_tasks` after they have waited. It costs one cached authentication per batch.

**Tests.** `CredentialPartitionIT.revocationEndsBackgroundWorkOnANodeWithOldMetadata`, which failed with the first fix, and `SecuredClusterIT.revocationEndsADeletionInTheBackground`. No test revokes during the wait of `_async_search` or `_tasks`.
