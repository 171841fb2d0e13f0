# zones-1: The `date` processor took a late Indian line for Israeli time (partly fixed)

**Found by** reading, in the [checks of the second fixes](903-checks-of-the-speed-work.md), and then reproduced. `12:00 IST` that arrives at 10:00 UTC became 10:00 instead of 06:30, even with `timezone: Asia/Kolkata`.

**Cause.** [reports-2](reports-2-zone-abbreviations.md) takes the meaning that the arrival confirms, and ignored the processor's `timezone`.

**Fix.** The `timezone` decides if it has that abbreviation at that time, or the offset of its most common meaning. An equal offset does not suffice for another meaning, or Berlin would make `IST` Irish.

**What remains.** Without a `timezone`, an Indian line that is 3.5 hours late and a punctual Israeli one have the same text and arrival, so no rule reads both right.
Always taking India would make every Israeli and Irish line wrong, instead of Indian ones in two windows of 30 minutes.

**Test.** `DateParserTest.takesTheMeaningOfAnAbbreviationFromTheTimezone`.
