# open-40: A tenant's key kept its privileges after its owner lost them

Found by a review of the documented limits. A tenant could keep any privilege by creating a key in advance.

**Cause.** The key had a copy of the owner's roles, as in Elasticsearch, and nothing else.

**Fix.** A key that was created with only `manage_own_api_key` is checked against the owner's current roles too. The entries of that user and its roles count as the key's own, so announcements,
leases and conditions on commits cover it unchanged. The copy stays as a limit, so that a key gains nothing when its owner does.

The deletion of the user deletes these keys in the same transaction. Release 0.4.0 left them, so a key without its owner gets 401, and the creation of a user deletes the keys under its name.

**Rejected.** Rewriting the keys at each change of a role: one transaction cannot hold the keys of all its users. Binding the keys of administrators too: the shippers would stop when the person who set them up leaves.

**Cost.** Such a request also looks up the owner and its roles. A change of the owner's password ends the async searches of its keys. In a mixed cluster, a node of 0.4.0 ignores a narrowing.

**Tests.** `TenantKeysIT.followsTheCurrentRolesOfTheOwner`, `deletesTheKeysOfATenantWithIt` and `handlesTheKeysThatRelease4Stored`; `CredentialPartitionIT.revokesTheKeysOfAChangedTenant`.
