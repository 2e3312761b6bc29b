# FileStorage's lock did not reach across machines

**State:** partly fixed

**Found** in the design. Its other half is [the lock of release 0.1.0](leads-K2-old-and-new-client-share-folder.md). It was reproduced only with a stand-in for the file system and the machine's names, not on a real NFS mount.

**Cause.** The lock is a socket, which answers only on its own machine. From another it looks like a dead holder's, so it was removed, and two clients wrote one log.

**Fix.** A lock's name has marks of its machine's boot and host name. On a file system that machines can share, a lock with neither mark in common is held, and the error names the file.
A lease was considered. It needs a clock, and a holder that is paused past it still writes.

**The second fix.** Two machines with one host name still took each other for their own earlier boot, and a lock without marks counted as dead. A lock now also has a mark of `/etc/machine-id`. On a shared file system, every lock holds unless it is of this boot, or has both this host name and this ID.

**Cost.** After a client crashes on such a file system, one on another machine waits until somebody removes that file. So does the same machine after a restart, if it has no ID or the lock is an earlier release's.

**What is left.** A clone with the same host name and ID leaves the same lock as this machine did before a restart, and nothing answers at either. Holding both would lock every app on a FUSE or network file system out after a power cut. A client of an earlier release still removes the locks that it does not recognise.

**Test.** `shared-folder.test.ts`, where the clone's case is expected to fail.

**A second reader,** a model, found that what is left is a trade, and no impossibility. Holding both locks would mend clones, at a cost in availability.

**That fix was built and undone** (79e6327b). On a real FUSE mount, a model-run tester showed that one ordinary reboot then locks an app out of its stored posts, until somebody removes a file.
The bug needs two running clones with one host name, one machine ID and one folder.
