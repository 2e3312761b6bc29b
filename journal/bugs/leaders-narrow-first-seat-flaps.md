# A first seat behind a narrow link got the lead back every 6 to 14 s

**State:** fixed

**Found** by a model-run tester of [the narrow leader's fix](links-narrow-leader-keeps-shard.md). It was as old as the handing back. Large posts were refused, and reads took up to 4.6 s.

**Cause.** Such a leader often goes as silent before it counts as late, and only lateness had it passed over. As a follower it looks sound.

**Fix.** Each other seat passes over a first seat that loses the lead twice within a minute, for whatever reason, or within a minute of the last passing over's end. A restart clears that.

**Cost.** After two short faults, leaders are spread unevenly for a minute. The narrow seat still gets one try, in which the script had 12 of 264 large posts fail, and no small post or read.

**Test.** `TestAFirstSeatThatFallsSilentWheneverItLeadsIsPassedOver`, which failed first with 15 elections in a minute. The find's script holds.
