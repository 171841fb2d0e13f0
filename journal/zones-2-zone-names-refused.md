# zones-2: The format `z` refused zone names that 0.4.0 accepted

**Found by** an independent test of the fixes, with `HAST` in a `date` processor. A comparison with all short names of java.time found 16 in English, among them `ET` and `PT`. The offset `+00:00` failed too.

**Cause.** [reports-2](reports-2-zone-abbreviations.md) accepted a name outside its table only if it was the standard or summer name that `TimeZone` gives the region. The parser also knows generic names, and those of other regions.

**Fix.** The check is gone: such a name means the region that java.time chose, as in 0.4.0. The two names that it had been written for, `BST` and `IST`, are in the table. `HAST` and `HADT` are now too, since Honolulu has no summer time.

**Cost.** None. With the locale `en-GB`, `PT` is Manila and `CT` is Shanghai, as in 0.4.0.

**Tests.** In `LogTimestampsTest`, `acceptsEveryZoneNameOfTheLocale` and five rows of `readsTheZoneAbbreviationOfAPatternAsAnOffset`.
