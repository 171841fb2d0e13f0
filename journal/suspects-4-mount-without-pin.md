# suspects-4: After one 403, a mount had no pin

Found by the test of earlier leads. The write of the pin got `InvalidAccessKeyId` once, and the policy of the owner later deleted the mounted archive.

**Cause.** Any 403, and any error of a file system, counted as read-only access for good.

**Fix.** Only two `AccessDenied` in a row, or a directory that is not writable, count as read-only. Any other failure delays the mount. The lowest data node also checks the pin of each mount once per process and location, and retries until it is written. That pins the mounts of release 0.4.0 too. Refusing an unpinned mount was rejected, because read-only clusters are documented to mount.

**Cost.** A few requests per mount when that node changes. A read-only cluster retries each pin, at growing intervals of up to 10 minutes.

**Test.** `StoreFaultTest.archiveStaysOnceAnotherClusterHasMountedIt`, `S3BlobStoreTest.onlyADenialOfPermissionMeansReadOnly` and `RepositoryLockIT.mountIsPinnedUntilItIsDeleted`.

**Failed attempt.** `FileStore.isReadOnly` was false for a read-only bind mount, so a mount from it never completed. The check now asks for write access to the directory. That case has no test, because it needs root, and was run once with a script.
