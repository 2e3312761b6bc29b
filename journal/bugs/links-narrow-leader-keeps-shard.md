# A leader behind an overloaded link kept its shards, and their posts failed beside two sound bridges

**State:** fixed

**Found** by a model-run tester of [the catch-up's fix](operator-restart-on-narrow-link-never-catches-up.md), which made it worse. The link into one bridge narrows to 2 Mbit/s under 3.2 Mbit/s of posts.
It kept the lead for 20 s to over a minute, and small posts ended unknown. With the link out of it narrowed, posts failed before that fix too.

**Cause.** The followers' answers come seconds late but steadily, and only silence ended a lead. An unanswered ping used to close the link.

**Fix.** Envelopes already tell the round trip. A follower whose round trip to the leader has been over 2 s for a second sends the other follower bare envelopes. If that one does the same, their own round trip is under 0.75 s, and both could lead,
they ignore the leader for 2 s and elect one of themselves. With the link in or out narrowed, the tester's scripts now have no failed post or read. The slowest post took 2.8 s.

A bridge with a narrow way out looks sound once it no longer leads. So the two pass it over for 1 minute, and for 4 and then 16 after relapses. Nor do they depose another leader with its help meanwhile, which ends the elections where every leader overloads its links.

**What failed.** Denying the late pings' grace to a bridge that leads: the find still failed, and the catch-up's test did in 3 of 10 runs.
Letting the leader go by the age of its answers was dropped unbuilt. Raft's handover needs a round trip of under a second, and the leader cannot know whether the others would do better.

**Cost.** Each such try of a first seat whose link is still narrow delays posts and reads again. Until the first election the script had them wait up to 2.5 s and 6 s. A second bridge whose link narrows while the first is passed over keeps the lead until that ends.
A leader whose round trips stay under 2 s is kept, although reads give up after 1 s. Both followers must have this release.

Where all three uplinks are too narrow, an idle link between two followers passes for a better one, and each shard can have an election or two in a minute. That gathers leads on fewer bridges, and can help or harm.
With the same load and uplinks of 3 to 5 Mbit/s, runs varied more than the builds did. At 3 Mbit/s and uneven shards, 120 to 150 of 360 posts failed against 46 to 98 before, and with even shards 0 to 55 against 0 to 70.
At 4 Mbit/s and uneven shards, 2 to 4 reads failed against 55 to 105. At 5 Mbit/s, one of two runs failed 104 reads against none. Waiting for 3 s instead of 2 still harmed one run, and left reads failing behind one narrow uplink.
Letting a seat that is passed over help depose the next leader showed no gain in the runs that there was time for, and was left out.

**Test.** `TestALeaderBehindAnOverloadedLinkIsReplaced`, which failed first, `TestALateLeaderStaysWhereNoSeatIsBetter` and `TestLinksThatEveryLeaderOverloadsCauseEverFewerElections`.
