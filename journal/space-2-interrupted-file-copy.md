# space-2: An interrupted file copy kept a disk at the flood stage

**Found by** a developer's rerun of the case of replication-6 on a busy machine. One run ended with the disk 97% full and 478 MiB of received files. It kept no logs,
so the cause was found by reading, and shown by unit tests.

**Cause.** The files are released only if a file copy is running when the controller records the flood stage, and no primary starts one afterward. A restart could end it just
before that, and so could a full disk, since the copy went on writing meanwhile.

**Fix.** A file copy that cannot end within the free space pauses as soon as its disk is at the flood stage, so it no longer takes the last space from the log. At the flood stage, storage deletes the received files of a file copy that is not running.

**Cost.** Such a file copy starts from its beginning.

**Test.** `FileCopyTest#fileCopyPausesAtTheFloodStage` and `#interruptedFileCopyDoesNotKeepTheDiskAtTheFloodStage`.
