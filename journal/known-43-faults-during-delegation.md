# known-43: Faults during a delegated build were checked only by reading

A script wrote 18 bulks of 40,000 documents with a new field each to one shard with three copies, and paused or killed one node within 150 ms of each refresh.
Every count was right, during the fault and afterwards on each copy. The refresh and count took at most 4.2 s with a paused node, and 1.1 s with a killed one.
The script did not record whether a part was delegated at that moment, and tried no file copy or forced promotion. Nothing was changed.
