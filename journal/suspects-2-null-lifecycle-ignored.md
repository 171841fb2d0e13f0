# suspects-2: `"lifecycle": null` kept the retention of a component template

The reproduction of earlier leads found it. The template got 200, and the retention of its component deleted all lines.

**Cause.** The parser took a null `lifecycle` for an absent one.

**Fix.** It resets the two settings that hold a lifecycle, like any null setting.

**Cost.** None. A stream that exists keeps its retention.

**Test.** `ExpiryPlannerTest.nullLifecycleUndoesThatOfAComponent`.
