# indexing-9: Two kinds of damage caused no rebuild

The independent test of indexing found it. A read error of the commit was retried forever, and the type verification read a truncated segment outside `MappedReads`.
Both now count as corruption. A failure to open the file does not, because it may only mean a lack of descriptors. `TypeVerifierTest.reportsAnUnreadableCommitAsCorruption` shows the first.
