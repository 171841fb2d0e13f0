# Announcing deletions of API keys by owner

## Problem

A deletion that too few nodes confirm gets 503, and the client repeats it. The repetition finds no keys, so it must announce something else.
Keys of tenants broke this in two ways, both found by reading and then reproduced:

- A deletion by `username` or `owner` announced only the ids that it found. Its repetition announced nothing and returned 200, while a node without a controller still accepted the key.
- The ids and the name in a request were announced as sent, and every node stores announcements. Three requests of a tenant, with 30,000 unknown ids each,
  grew that file to 5.7 MB. Records of the latest metadata version are never evicted, so nothing bounded it.

## Options

| Option | Verdict |
|---|---|
| Limit the number and form of a tenant's ids | Rejected: repeated requests still grow the records, and `username` stays unannounced. |
| Announce the oldest remaining key of the owner, as for a name | Exact when all keys are deleted, also after a loss of metadata. It misses a deleted key that is newer than a remaining one. |
| Announce the metadata version below which no key of the owner is accepted | Covers every selector. It does not survive a loss of metadata, which skips versions. |

The last two were first used together. They missed one case: a tenant deletes a key that is not its oldest, gets 503, repeats the request, and that change is then among
lost metadata. They also made a node without a controller answer 503 to the owner's other keys. Two further options cover the case:

| Option | Verdict |
|---|---|
| A tombstone in the metadata until the deletion is confirmed | Rejected: a second transaction per deletion, and the limit on entries could refuse a revocation. |
| Announce the entry versions of the owner's remaining keys | Chosen, in place of both. It is exact, and one record per owner of about 7 bytes per key. |

Two records of an owner are merged, not replaced: one that was computed after a loss of metadata can list a key that the earlier one had excluded.

A tenant could also store 100 keys of 3 MB each in the metadata. The body of such a key is now limited to 64 KiB.

**Tests.** `CredentialVersionsTest`, `CredentialPartitionIT`, `SecuredClusterIT`.
