# access-1: One small document crashed every node with a copy

The independent test of access control found it: 400 analyzers with a `max_token_length` of 1,048,576, and one document of 10 KB, ended three nodes, again after each restart.

**Cause.** Lucene's `standard` and `uax_url_email` tokenizers allocate a buffer as long as their limit, and each thread keeps one for each analyzer. `classic` was suspected too, but has no such buffer.
The buffers of every tokenizer also keep the size of the longest token so far.

**Fix.** Above a limit of 1,024, the tokenizer gets the lower of its limit and the length of the text, which gives the same terms. Threads keep the components of custom analyzers by soft references.

**Rejected.** A lower maximum for the setting would have changed the terms of stored indices, or left their crash loop.

**Cost.** Such an analyzer copies each text once, and allocates a buffer for a text above 1,024 characters.

**Test.** `CustomAnalyzerTest.retainsNoBufferAsLongAsTheTokenLimit` and `emitsTheTermsOfLuceneWithALongTokenLimit`.
