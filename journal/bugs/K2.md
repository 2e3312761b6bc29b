# FileStorage's lock did not reach across machines

**State:** fixed

**Found** in the design. Its other half is [the lock of release 0.1.0](leads-K2-old-and-new-client-share-folder.md). It was reproduced only with a stand-in for the file system and the machine's names, not on a real NFS mount.

**Cause.** The lock is a socket, which answers only on its own machine. From another it looks like a dead holder's, so it was removed, and two clients wrote one log.

**Fix.** A lock's name has marks of its machine's boot and host name. On a file system that machines can share, a lock with neither mark in common is held, and the error names the file.
A lease was considered. It needs a clock, and a holder that is paused past it still writes.

**The second fix.** Two machines with one host name still took each other for their own earlier boot, and a lock without marks counted as dead. A lock now also has a mark of `/etc/machine-id`. On a shared file system, every lock holds unless it is of this boot, or has both this host name and this ID.

**The third fix.** A clone with the same host name and ID leaves the same lock as this machine did before a restart, and nothing answers at either. A second reader, a model, saw that as a trade against availability.
On a shared file system, every lock now holds unless it is of this boot, and the other two marks are gone.

**Cost.** On a network or FUSE file system, a storage that was not closed stays locked after a restart of its machine, or on another machine, until somebody removes the file that the error names. Local disks are not affected.
A client from before the first fix still removes the locks that it does not recognise.

**Test.** `shared-folder.test.ts`. The clone's case had been expected to fail. A case with the same input demanded that a restarted machine take its lock back, and now demands that on a local disk.
