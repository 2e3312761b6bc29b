# Under retention, a wrong seat was never found out

> **Replaced.** This describes [the unreleased work](../unreleased-work.md). The product has the paged comparison of the releases instead.

**State:** fixed before any release had it

**Found** by a model-run tester who read the code, and then reproduced. A seat whose history differed from the others' had fallen behind the log. Each snapshot failed on the difference, and the seat never set its data aside, so the shard stayed on two copies.
On a busy shard, a wrong count of posts was not mended either.

**Cause.** Seats had begun to compare their counts of posts, which an entry of formats up to 6 lowers when it moves the cutoff. So a comparison waited until this seat had the other's cutoff, and took a count only under the same one.
Under retention every entry moves the cutoff. A seat that can apply no more never reaches it, and two busy seats seldom have the same.

**Fix.** A comparison waits for no cutoff. It takes a count under another cutoff too, if both seats have applied the entry that raises the feature level, since no old entry follows that.

**Tests.** `TestAWrongSeatBehindTheLogIsFoundOutUnderRetention` and `TestACountIsMendedWhileTheCutoffMoves`. Both failed first.

**Since then.** Those tests went in 518c9a57, with [the unreleased work](../unreleased-work.md). Commit f05bfba8 has that tree.
