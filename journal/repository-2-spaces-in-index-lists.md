# repository-2: A snapshot omitted a pattern after a space

A lead of the independent test of retention. `"indices": "a*, b*"` succeeded without `b*`.

**Cause.** The space was part of the pattern.

**Fix.** Snapshots and restores trim each element.

**Test.** `RestoreIT.ignoresSpacesAroundIndexPatterns`.
