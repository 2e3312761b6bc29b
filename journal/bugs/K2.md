# FileStorage's lock did not reach across machines

**State:** fixed

**Found** in the design. Its other half is [the lock of release 0.1.0](leads-K2-old-and-new-client-share-folder.md). It was reproduced only with a stand-in for the file system and the machine's names, not on a real NFS mount.

**Cause.** The lock is a socket, which answers only on its own machine. From another it looks like a dead holder's, so it was removed, and two clients wrote one log.

**Fix.** A lock's name has marks of its machine's boot and host name. On a file system that machines can share, a lock with neither mark in common is held, and the error names the file.
A lease was considered. It needs a clock, and a holder that is paused past it still writes.

**Cost.** After a client crashes on such a file system, one on another machine waits until somebody removes that file. Two machines with one host name, and clients of earlier releases, do not see each other.

**Test.** `shared-folder.test.ts`.
