# streams-7: A template with an alias that no index could get was accepted

**Found by** the independent test of data streams. After a template with `data_stream` and `aliases`, no new stream could be created, and none could roll over.

**Cause.** Only the creation of an index checked aliases. The validation of a template repeated some of its other checks.

**Fix.** `IndexPlanner.checkTemplate` plans a sample index or backing index from the composed template, and discards the plan. That also refuses an invalid alias name, an alias with the name of an index or data stream,
and an alias in a component of a data stream. A template that is already stored now gives `invalid_alias_name_exception`, so a line gets 429, and not the 400 of an invalid index name.

**Cost.** A component cannot be updated while a template that uses it has such an alias. A name can still be taken later, and a second index can still conflict over `is_write_index`; lines then wait, as in [open-7](open-7-statuses-that-shippers-discard.md).

**Test.** `TemplatesTest`.
