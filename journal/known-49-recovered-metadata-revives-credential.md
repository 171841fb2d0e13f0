# known-49: Recovered metadata revived a revoked credential

Found by a review of the documented limits. After `recover-metadata --accept-data-loss`, a deleted user and an old password
worked again.

**Cause.** The Raft log was the only record of a revocation.

**Fix.** Each node writes the announcements of known-47 to `credential.versions` before it confirms them. It refuses an entry
with a lower version, and deletes it once it sees the accepted loss. The lost value is not kept, so a changed user or role is
deleted too. Disabling every credential after a recovery was rejected: most recoveries lose nothing, and every shipper would
need a new key.

An update of only the roles gave a revived user a new version, and so hid the lost password, and the reverse. A user now keeps the version
of the part that an update left, and both parts are announced.

**Cost.** One fsync per node and change of a credential.

**Remains.** A node that missed the announcement accepts the credential until one that has it joins. A change is lost if all
disks that confirmed it are.

**Test.** `MetadataLossIT.acceptedLossRevivesNoRevokedCredential`; `CredentialVersionsTest`.
