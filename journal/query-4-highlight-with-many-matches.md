# query-4: Highlighting a value with very many matches got 429

The independent test of queries found it, as a regression from known-25, which kept every matching token for five fragments.
Fragments are now chosen among the first 25,000, wherever they lie; a whole value is still marked completely. `HitRendererTest.highlightsFragmentsOfAValueWithVeryManyMatches` shows it.
