# Two parents that lie about their clocks can make a peer rest

**State:** fixed

A model-run tester found it by reading, and reproduced it on the mesh's core alone.

A peer [rests](../weak-hosts.md) when the frames of two senders have been 200 ms late for 150 ms. A parent's frame is timed by `sent_ms`, which only the parent vouches for.
So two parents, in different channels, can begin a rest between two prompt beats. One parent can do so whenever a single beat is 200 ms late.

The peer then resets its links to all its parents and children, in every channel, and takes its messages from its bridge for 5 to 50 s, each up to 0.8 s later. Its children are fed by their bridges until they have new parents.
By reading, nothing is lost, and the rest does not spread, since each hop has its own stamp. The cost to the bridges of many such liars was not measured.

**Fix.** When two senders are late, the peer pings its bridge. It rests only if that answer is 200 ms late, or if two beats are (`internal/peer/mesh/sounding.go`).
After a prompt answer, late parents count for nothing for a second. That doubles up to a minute, so that liars cannot have the bridge asked over and over until a packet is lost.
The ping has a stamp of its own, and plays no part in judging the bridge.

**What failed.** An earlier attempt also pinged the bridge, and was undone because the simulator's `mixed` scenario, at 300 ms with seed 1, then had a delivery of 5.064 s. That run now takes 4.745 s, and 4.854 s without the fix.
Over seeds 1 to 8, at 2 and 300 ms, the slowest live delivery is 4.874 s with the fix and 4.879 s without. Seed 3 at 2 ms is late for a sender that was away, with the fix and without.

**Cost.** A weak host rests up to a round trip and 200 ms later, and may wait for two beats if its link has lately proved free. This has not been measured on real machines.

**Test.** `TestLateParentsMakeAPeerRestOnlyIfItsBridgeIsLateToo`, which had been expected to fail, and `TestParentsThatStayLateHaveTheBridgeAskedEverLessOften`.
In `TestOnlyAQueueOfItsOwnThatStandsMakesAPeerRest`, one late parent beside one late beat used to be enough, which was this bug. That case now needs the ping to go unanswered too.
