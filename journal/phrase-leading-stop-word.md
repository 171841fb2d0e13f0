# phrase-leading-stop-word: A phrase that starts with a stop word got 500

The unreleased columnar work found it. Beside a selective clause, a phrase uses Lucene's matcher without Lucene's rewrite, which shifts the first position to 0.
The positions are now shifted when the phrase is built. `PhraseCacheTest.matchesAPhraseWhoseLeadingStopWordWasRemoved` shows it.
