# One flipped bit in one manifest lost saved messages, in the end on all three seats

**State:** fixed

A model-run tester of the store found it. The seat led, answered none of a quiet channel's ten messages as a whole answer, and reused `seq` 1. Each sound seat that later needed a snapshot set its own data aside and refilled from the bad one. An emptied write-ahead log did the same.

**Cause.** Pebble takes a damaged manifest or log for one that a crash cut short, and replays the later logs. So batches went missing from the middle, behind a current `Hard` and `Progress`. A follower took any difference from its leader for its own damage, and `KeysUnused` made it take the leader's word on send keys.

**Fix.**

- Each batch deletes the baton that its writer's last batch left, and leaves the next. After a lost middle there are two, which a start sees in one short scan. The tester suggested a digest of the heads. That misses a channel that went on after the hole, and lost send keys and erasures with it, so I did not build it.
- An audit checks chains, deletions and send keys: all of them at the upgrade and in the background, and a mending's records when it ends. A snapshot is installed only if its records lead to its heads.
- Seats compare heads as of one place in the log. That needs no stored digest, and a seat of 0.3.0 can answer it. An upgraded seat answers nothing until both others agree. One that may be wrong stays in doubt, and sets its data aside only if two cleared seats both outdo it. Two spoiled seats do not outvote a sound one.
- A snapshot that does not fit is refused, and starts a comparison. Leaders leave `KeysUnused` unset.

**Wrong guesses.** Comparing at the lower of two stamps missed a difference in the very last entry, since the extra message moves the stamp. Seats also compared only on their own timers, so two sound ones could wait an hour in doubt for the wrong one to look. A test of mine that passed by its timing showed both. Dropping another history's staged records at the staged mark was too late, since the head had by then moved in among them.

**Cost.** Format 3, which 0.3.0 refuses. The upgrade reads every message: the audit took 4.6 s for a million of 1 KB in the page cache. With the lookups and batons, applying that million took 26 to 29 s against 15 s, and a lone send 33 µs against 20. Taking the batons at a start took 11 ms there. Seats that differ without one being plainly short wait for an operator, and so may two sound ones beside a seat that has more. Between checks, a loss that leaves the batons whole can still be served. No fault that I tried does that.

With 0.3.0's own programs spoiled by the tester's steps and then upgraded one at a time, the bad seat refilled, whether it went first or last.

**Tests.** `TestNoHarmToItsFilesGivesAStoreAStateThatItNeverHad` deletes, empties, cuts, flips and puts back every file, singly and in sampled pairs. `TestASeatLeadsRightlyAfterHarmToAnyKindOfFile` then makes such a seat lead. Both `compare_test.go` files have the rest.
