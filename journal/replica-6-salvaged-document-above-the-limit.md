# replica-6: A salvaged document that updates have grown does not load

**Found by** a tester's lead, which a developer's test confirmed. Nothing was lost: the export holds the whole document, and `_bulk` reports the item.

**Cause.** An update can grow a document to twice the default of `http.max_document_size`, while `_bulk` accepts only that setting.

**Considered.** Exporting such a document as an index operation and updates would need the target's limit, and would not keep the bytes of the source. A lower limit for updates would refuse
documents that are already stored. The manual says to load it in parts.

**Fix.** An update cannot grow a document beyond `http.max_document_size` of its primary. One that is already larger can still change without growing, which removes the objection above; it must still be loaded in parts.

**Tests.** `SalvageIT.documentThatUpdatesGrewUpToTheSizeLimitCanBeLoaded`, `DocumentUpdaterTest.updatesADocumentAboveTheLimitOnlyWithoutGrowth`.
