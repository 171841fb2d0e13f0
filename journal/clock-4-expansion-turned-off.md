# clock-4: A rollover adopted a pending index of 0.2.0 with too few replicas

The independent test of the fix of [successor-2](successor-2-expanded-replicas.md) found it.

**Cause.** `auto_expand_replicas: false` counted as an expansion.

**Fix.** The comparison tests the setting's value. Only the finder's script shows this case.
