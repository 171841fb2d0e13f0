# fourth-2: a skipped archive does not know the keys of a flattened field

**Found by** the independent test of the fixes to repositories. It follows from the fix of suspects-22, and is open.

**Symptom.** An aggregation on such a key, on an archive alone and outside its time range, treats the key as unmapped: `terms` has another type prefix, and numeric aggregations get 200 instead of 400. No count or hit differs.

**Cause.** Only segments record which keys exist, and the search no longer reads them. Reading them for such requests would make searches of recent time depend on the store again.
