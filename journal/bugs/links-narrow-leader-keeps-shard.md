# A leader behind an overloaded link keeps its shards, and their posts fail beside two sound bridges

**State:** open

**Found** by a model-run tester of [the catch-up's fix](operator-restart-on-narrow-link-never-catches-up.md), which made it worse. The link into one bridge narrows to 2 Mbit/s under 3.2 Mbit/s of posts.
It keeps the lead for 20 s to over a minute, and small posts end unknown. Before that fix they took up to 6 s, and reads failed in both. With the link out of it narrowed, posts failed before too.

**Cause.** The followers' answers come seconds late but steadily, and a leader resigns only on silence. An unanswered ping used to close the link.

**Tried.** I denied the late pings' grace to a bridge that leads any shard. The find still failed, and the catch-up's test did in 3 of 10 runs, so I took that back. A leader should go by the age of its followers' answers.
The catch-up's fix stays: without it a restarted bridge never returned, even with no load.

**Test.** `test/known/run links-narrow-leader-keeps-shard`, which is expected to fail.
