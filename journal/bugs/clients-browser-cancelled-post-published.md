# A browser that lost a cancel's write published the cancelled post, and reported nothing

**State:** fixed

**Found** by a model-run tester of the clients, who cut the database's log.

**Cause.** Only synced writes with a put were counted, so that a full quota could not refuse a write that makes room.

**Fix.** Every synced write is counted. A removal that the quota refuses is repeated uncounted. The loss is then reported as `damaged`, before the post can go out.

**Cost.** A cancel on a full quota stays unwitnessed.

**Test.** `witness.test.ts`, "a database that has lost a synced removal, such as a cancel, says so". Its first form cut 20 bytes off the log, which did not always hit the removal, so it puts back a copy of the database.
