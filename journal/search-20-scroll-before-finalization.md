# search-20: A relocation ended a scroll until the upgrade was finalized

The promise checker twice reported a lost search context in a mixed cluster. Those histories were not kept, so this cause, found by reading, may not be theirs.

The fix of [history-2](history-2-relocation-ends-scroll.md) waited for feature level 2, although its messages only read. They now go to any copy on 0.3.0.
A view on a node of 0.2.0, or whose other copies are all on such nodes, still ends. `SearchUpgradeIT.scrollSurvivesARelocationInAMixedCluster` shows it.
