# A peer that had slept dated its attempts ahead by the length of the sleep

**State:** fixed

It was a lead of a model-run tester of the core. It showed in both clients' senders on made-up clocks, and was not tried on real processes.

A peer wakes with its network time behind. The home calls its attempt expired, and the peer notes the difference. A beat then puts network time right, and the difference was still added.
After a sleep of under 27 s nothing ever corrected that. An attempt that was lost held up its channel for that much longer, up to a minute, and a dead run's attempt could pass for newer than its successor's.

A sender keeps the home's word against its own steady clock too, and takes the earlier of the two estimates. One that is too early is corrected by the home, at the cost of one repeat.

Tests: `TestTimeThatTheHomeAndThenABridgeHaveCorrectedCountsOnce`, and "a sleep that the home and then a beat have told of counts once" in `sender.test.ts`.
