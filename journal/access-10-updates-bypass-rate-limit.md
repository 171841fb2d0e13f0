# access-10: updates stored hundreds of times the rate limit

**Found by** the independent test of access.

**Symptom.** At a limit of 20 KB/s, small updates of a 500 KB document stored 28 to 51 MB in 5 s.

**Cause.** The primary charged the bytes of the request, before it merged them with the stored source.

**Fix.** The resolution reports by how much the merged sources exceed their bodies, and the primary charges that before it answers. Updates that are admitted together can take a shard further ahead than one request;
it then refuses writes until all of that is repaid, so the rate holds.

**Rejected.** One update request at a time per limited shard would bound that lead, but make each wait for the fsync of the previous one. Deletes stay free, because the limit is on source bytes.

**Test.** `WriteLimitIT#rateLimitChargesAnUpdateWithItsStoredSource` failed without the fix.
