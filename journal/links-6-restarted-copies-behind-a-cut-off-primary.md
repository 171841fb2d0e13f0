# A cut-off primary kept its role if its eligible copies had restarted

Found while [links-4](links-4-ring-of-one-way-links.md) was fixed. Both replicas restarted, and could then reach each other and the controllers, but not the primary. The shard stayed red.

## Cause

The controller replaced a cut-off primary only with an eligible copy that had not restarted. A restarted copy must first report its files, and does so only while its shard has no primary.

## Fix

If such a copy has a proven disk, `PrimarySelector` makes it in sync and the primary eligible, and leaves the shard without a primary. The existing rules then promote a copy that has reported.
No message or format changes, the candidates stay the same, and a proven copy could already be promoted alone. Among proven copies, those behind impaired links now start a term only if there is no other.

| Attempt | Outcome |
|---|---|
| Only clear the primary | It was still in sync and had not restarted, so the same log entry promoted it again: 436 terms in 10 simulated seconds. |
| Promote the most advanced report, as before | That was often the old primary, which resigned 1.9 s later. Any other waited as long to remove it. |
| Have eligible copies report beside a primary | Not built. It changes when nodes report and what the controllers keep, and gains only the pause below. |

## Cost

The old primary serves no reads until the copies have reported. If the restarted one takes over 5 s to open, the old primary is promoted and replaced again, until that report arrives.

## What remains

The shard stays red if every eligible copy was *rebooted*, and so has no final position. It may be an old image, and cannot fetch from the primary what it lacks. The primary keeps serving reads.
Comparing the copy with the checkpoint that the primary has recorded might prove it complete. That was not tried.

## Tests

`CutOffPrimaryScenarioTest`, with a stale, an erased and an old copy, and `ImpairedLinkIT#restartedCopySucceedsAPrimaryThatIsCutOff`, whose rebooted case is an expected failure.
Of 6,044 new seeds all passed, but none reached the new rule. With a patch that applied it to every primary, impaired or not, 7,431 others passed, of which 1,124 reached it.
