# search-16: Two searches got status 500

The independent test of search found it. Pipelines parsed the sources of `top_hits` as decimals, and a date pattern could fail while printing.
Sources now stay text, and the pattern gets a 400. `ResultTreeTest` and `DateFormatTest` show it.
