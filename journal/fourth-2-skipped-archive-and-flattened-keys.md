# fourth-2: a skipped archive did not know the keys of a flattened field

**Found by** the independent test of the fixes to repositories. The fix of suspects-22 caused it, and no release had it.

**Symptom.** An aggregation on such a key, on an archive alone and outside its time range, treated the key as unmapped: `terms` with `missing: 0` had another type prefix, and numeric aggregations got 200 instead of 400. No count or hit differed.

**Cause.** Only segments record which keys exist, and the search no longer read them.

**Fix.** The archive is opened if an aggregation uses a possible key as anything but a string. As a string, an unmapped field gives the same response.

| Rejected | Why |
|---|---|
| Opening it for any aggregation on a key | A dashboard's `terms` on an OTLP attribute would depend on the store again. |
| Taking every key as present | A number of that name in another index would fail. |
| The keys in the metadata | They are unbounded, and existing archives lack them. |

**Cost.** Such a search needs the store, as in 0.4.0. It gets 400 if the key exists, unless only `missing` has another type.

**Test.** `RepositoryOutageIT#aggregatesAFlattenedKeyOutsideTheTimeRangeOfAnArchive` failed without the fix.
