# A `damaged-N` folder was deleted although it had the only copy of a message

**State:** fixed

**Found** by a model-run tester, by reading. A test then showed it: two holders go back to snapshots, the third sets its database aside and refills from them, and the folder with the lost post is deleted.

**Cause.** The bridge proved that the three seats agreed with each other, and never looked into the folder.

**Fix.** It reads every table and write-ahead log of the folder, and has each other holder vouch for the last record of each channel in each file, as for a former seat's copy. A folder with a record that they lack is noted as unique, and stays. So does one with a file that cannot be read, until it can. Records from before a force are still judged by the folder's note.
The comparison cannot cover a block that is damaged, or a Raft entry that the seat had not applied, which may never have been committed.

**Test.** `TestDamagedDataStaysWholeIfARollbackHasLostSomeOfIt`, seen failing.

**Cost.** The folder is read once more before it goes.
