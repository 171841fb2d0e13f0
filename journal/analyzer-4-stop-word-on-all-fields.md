# analyzer-4: Past the field limit, a query on all fields required a stop word

The independent test of analyzers found it, as a regression from [capacity-4](capacity-4-template-analyzer-on-all-fields.md).
Under the `english` analyzer, `the AND disk` missed `the disk is full`.

**Cause.** The common field of the `standard` analyzer is searched even without values, so it kept a clause that every other field dropped.

**Fix.** A clause that only this field keeps is dropped if the field has no live value. Omitting the field was rejected, because ranges of numbers are resolved through its name.
The cost is one term lookup per segment for such a clause.

**Test.** `KeyedFieldsTest.allFieldsDropAStopWordThatEveryUntypedPathDrops`.
