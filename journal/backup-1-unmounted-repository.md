# backup-1: A snapshot on a node without the mount reported SUCCESS

Found by the independent test of backup. The files went to the local disk below the mount point, and the restore got 404.

**Cause.** Taking the lock created missing directories, and the only check compared a node with itself.

**Fix.** Only registration creates a repository. At feature level 2 it stores a random id in the directory and in the metadata, and asks every data node for it. Each request verifies the id. Requiring only the directory was considered, and is what level 1 does: it accepts the local directories that 0.2.0 left behind. A repeated registration only verifies, because backup scripts often register before each snapshot.

**Cost.** A repository that 0.2.0 registered but never wrote must be registered again. A registration while no node has the mount cannot be told from one of a local directory.

**Test.** `RestoreIT.refusesADirectoryOtherThanTheRegisteredOne`, `refusesALocationThatIsNotShared`.
