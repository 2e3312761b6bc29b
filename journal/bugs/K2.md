# FileStorage's lock did not reach across machines

**State:** fixed

**Found** in the design. Its other half is [the lock of release 0.1.0](leads-K2-old-and-new-client-share-folder.md). It was reproduced only with a stand-in for the file system and the machine's names, not on a real NFS mount.

**Cause.** The lock is a socket, which answers only on its own machine. From another it looks like a dead holder's, so it was removed, and two clients wrote one log.

**Fix.** A lock's name has marks of its machine's boot and host name. On a file system that machines can share, a lock with neither mark in common is held, and the error names the file.
A lease was considered. It needs a clock, and a holder that is paused past it still writes.

**The second fix.** Two machines with one host name still took each other for their own earlier boot, and a lock without marks counted as dead. A lock now also has a mark of `/etc/machine-id`. On a shared file system, every lock holds unless it is of this boot, or has both this host name and this ID.

**Cost.** After a client crashes on such a file system, one on another machine waits until somebody removes that file. So does the same machine after a restart, if it has no ID or the lock is an earlier release's.

**What that left.** A clone with the same host name and ID leaves the same lock as this machine did before a restart, and nothing answers at either. Holding both would lock every app on a FUSE or network file system out after a power cut.

**A second reader,** a model, found that this is a trade, and no impossibility. Holding both locks would mend clones, at a cost in availability.

**That fix was built and undone** (79e6327b). On a real FUSE mount, a model-run tester showed that one ordinary reboot then locks an app out of its stored posts, until somebody removes a file.
The bug needs two running clones with one host name, one machine ID and one folder.

**The third fix** lets the later opener win, and fences the earlier one, so no restart locks anybody out. On a shared file system:

1. A holder reaches the files only through a symbolic link of its own, `holder_UUID`, which points to the folder. An opener removes all others, so an earlier holder can open, rename and remove nothing more.
2. An opener's first write begins a new head, in a new file. What the earlier holder appends through a file that it still has open then lies beyond the sealed end, where nobody reads.
3. A holder touches its link before and after each write. If the link is gone it fails with `locked`, and after a write it says that this is in doubt.

The study's guess was to rename the log and check its name. That tells the earlier holder, but its open file is still the new holder's head, so one late write destroys a confirmed one. It would also have changed the format. This does not.

**Cost.** Only on shared file systems: two calls to the server for each write, and a change of head at each opening. Neither was measured.

**Tests.** "a clone takes the storage over, and its former holder is told so", and "wherever a holder is paused while a clone takes over, no write that either has confirmed is lost", which pauses it before each call in turn. Both are in `shared-folder.test.ts`, and failed first.
They replace the test that wanted the clone refused, which no lock can do without refusing a restarted machine too.

**Not covered.** The tests use a stand-in, and no real NFS mount, whose cache of names could let a rename through just after the link has gone.
A client of an earlier release is not fenced, and neither is one on a file system without symbolic links. If the earlier holder's write fails just during the takeover, taking it back can cut a batch that the new holder has read, which shows as `damaged`.
