# Two parents that lie about their clocks can make a peer rest

**State:** fixed

A model-run tester found it by reading, and reproduced it on the mesh's core alone.

A peer [rested](../weak-hosts.md) when the frames of two senders had been 200 ms late for 150 ms. A parent's frame is timed by `sent_ms`, which only the parent vouches for.
So two parents, in different channels, can begin a rest between two prompt beats. One parent can do so whenever a single beat is 200 ms late.

The peer then resets its links to all its parents and children, in every channel, and takes its messages from its bridge for 5 to 50 s, each up to 0.8 s later. Its children are fed by their bridges until they have new parents.
By reading, nothing is lost, and the rest does not spread, since each hop has its own stamp. The cost to the bridges of many such liars was not measured.

**Fix.** A rest now needs the bridge's lateness, which no relay can fake. A beat may be 1.6 s away, and a weak host must act within a second. So when only parents are late, the peer pings its bridge, at most once in 1.6 s.
It rests if the answer is 200 ms late, and a prompt answer ends the suspicion.

**What remains.** One late beat together with one late parent still begins a rest, since a weak host has no time to ask first. A lying parent must wait for such a beat, and loses its child by it.

**Test.** `TestLateParentsMakeAPeerRestOnlyIfItsBridgeIsLateToo`.
