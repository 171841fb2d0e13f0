# suspects-25: A long `char_group` made its index unsearchable

**Found by** the test of suspected faults. With 40,000 characters in `tokenize_on_chars`, indexing ended in `StackOverflowError`.

**Cause.** `Tokenizers` chained one predicate per element.

**Fix.** Characters are in a hash set, and each class is tested once. `token_chars` and `custom_token_chars` use the same code. No limit is needed, so such an index of an earlier release now works.

**Test.** `LargeInputIT.searchesALongCharGroup`.
