# `erase` on full disks says that a bridge does not lead

**State:** fixed

**Found** as a lead, and shown with a mock leader. It has not been run on the real programs.

**Cause.** The command asks the seats in turn, and gave the answer of whichever it had asked last. After the leader's retry hint that is most often a follower.

**Fix.** It gives the latest answer since its last progress that says more than `unavailable`, if there is one.

**Cost.** None. `erase` still deletes nothing while the shard refuses sends.

**Test.** `TestAFailedErasureGivesTheLeadersReason`, which failed first.
