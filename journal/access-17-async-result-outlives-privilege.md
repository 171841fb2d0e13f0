# access-17: An `_async_search` result outlived the privilege to read it

Found by a review of the code, and reproduced by the independent test of access: a user fetched documents after the role was narrowed, and so did a new user of the same name.

**Cause.** A result belonged to a name.

**Fix.** It also records the versions of the credential and its roles, and a fetch with other versions gets 404. Its owner can still delete it. A fetch that has waited [authenticates again](access-9-revoked-key-keeps-deleting.md).

**Test.** `SecuredClusterIT.asyncSearchResultEndsWithTheRoleOrUserThatSubmittedIt`.
