# page-1: The log view showed one query above the results of another

Found by the independent test of the pages, after Back, and after a search while the node was paused.

**Cause.** A search was a navigation. The browser restored the form independently of the results, and kept the old page while the server was silent.

**Fix.** The page searches in place: it fills the form from its address, removes the old results at once, and discards the responses of earlier searches.

**Test.** `StatusPageIT.neverShowsTheLinesOfAnotherQuery`, in Chromium.
