# Two parents that lie about their clocks can make a peer rest

**State:** open

A model-run tester found it by reading, and reproduced it on the mesh's core alone.

A peer [rests](../weak-hosts.md) when the frames of two senders have been 200 ms late for 150 ms. A parent's frame is timed by `sent_ms`, which only the parent vouches for.
So two parents, in different channels, can begin a rest between two prompt beats. One parent can do so whenever a single beat is 200 ms late.

The peer then resets its links to all its parents and children, in every channel, and takes its messages from its bridge for 5 to 50 s, each up to 0.8 s later. Its children are fed by their bridges until they have new parents.
By reading, nothing is lost, and the rest does not spread, since each hop has its own stamp. The cost to the bridges of many such liars was not measured.

**Why it was not fixed.** Only a beat is beyond a relay's reach, and waiting for one takes up to 1.6 s, while a weak host must act within a second.
One fix was tried and undone: when only parents are late, ping the bridge, and rest unless it answers promptly.
It passed the test below. But with it the simulator's `mixed` scenario, at 300 ms with seed 1, had a delivery of 5.064 s, and without it that run passes.
It is not known whether the pings caused that, or only changed the run so that another fault showed.

`TestLateParentsMakeAPeerRestOnlyIfItsBridgeIsLateToo` is expected to fail.
