# known-43: Faults during a delegated build were checked only by reading

A script wrote 18 bulks of 40,000 documents with a new field each to one shard with three copies, and paused or killed one node within 150 ms of each refresh.
Every count was right, during the fault and afterwards on each copy. The refresh and count took at most 4.2 s with a paused node, and 1.1 s with a killed one.

A second script paused a replica 20 to 170 ms into a refresh of 60,000 documents. In three rounds it then took a file copy. In three it was force-promoted while the
others were paused in a later refresh. Each copy's counts equalled those of the stored documents, also after further writes.

Neither script recorded whether a part was delegated at that moment. Nothing was changed.
