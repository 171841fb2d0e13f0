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

**Fix in 0.4.0.** A node that missed the announcement accepted the credential until one that had it joined. Now only `admin` is accepted until more than
half of the lease quorum has committed a report with its deletions (`RevivedCredentials`). That majority meets the half that confirmed the revocation.
Asking the nodes for their records would need a new message, and every node would have to ask after each restart. The quorum entry is frozen meanwhile, so that new, empty
nodes cannot outvote the old ones, and its next version ends the check. A node of 0.3.0 counts as having reported.

**Remains.** A change is lost if the disks that confirmed it are erased or their nodes removed, or if the lost metadata had changed the data nodes.

**Test.** `MetadataLossIT.acceptedLossRevivesNoRevokedCredential`; `CredentialVersionsTest`.
