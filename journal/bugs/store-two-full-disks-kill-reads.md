# With two full disks a shard hands its lead over, and then answers no read

**State:** fixed

**Found** by a model-run tester of the store, on the real programs.

**Cause.** No entry was sent to a full disk, so a new term never had a commit, and Raft confirms no read before that. One full disk and a dead leader did the same.

**Fix.** While the shard refuses sends, a full seat gets the entries that a commit needs: if it lacks nothing that is committed, or if the third seat is silent. Letting only entries without sends through would not do, since a new leader's log can end in a few with sends.

**Cost.** A full disk can take the log's uncommitted end or, with a bridge down, the log that it has missed. It never takes a snapshot.

**Test.** `TestAShardWithTwoFullDisksConfirmsReadsWhoeverLeads` and `TestAShardWithOneFullDiskConfirmsReadsAfterItsLeaderDies`, which failed first. The find holds.
