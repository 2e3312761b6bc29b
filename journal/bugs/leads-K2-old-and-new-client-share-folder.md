# Today's client opened a folder that a 0.1.0 client held, and returned posts were lost

**State:** fixed

**Found** by a model-run tester of the known bugs, with the real 0.1.0 client. Five of ten returned posts were never saved.

**Cause.** 0.1.0's lock is a plain file. The newer lock took every `lock_` entry for a socket, and so removed that one as a dead holder's.

**Fix.** A plain file holds for as long as a process has the ID in its name. The socket's name now has the process's ID too, without which 0.1.0 removed it.

A folder that machines share is [K2](K2.md).

**Cost.** If a 0.1.0 client crashed and another program has taken its ID, `open` says `locked` and names the file to remove. A 0.1.0 client in another container stays unseen, as it is to 0.1.0 itself.

**Test.** `folder.test.ts`, "a client of release 0.1.0 holds its folder until it ends" and "a lock names its process".
