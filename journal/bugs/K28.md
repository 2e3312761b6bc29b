# Peers on a host that is short of packets or processor time fall far behind

**State:** partly fixed

Runs on real machines showed it: such peers were 20 to 56 s behind, and stayed there. Once the host's queue is longer than TCP's timeout, every write is sent about three times, and repairs and dials add to that.

A peer now sees its own queue within a second, and [rests](../weak-hosts.md). The host recovers within about 6 s, but the posts of the first two seconds can still be late there. That entry has the figures, and what is left.

It now needs only one late parent to check its link, and its bridge tells its children. [That entry](../one-deadline.md#starved-peers) has the figures: 4.9 to 6.3 s short of packets, and 4.1 to 5.0 s short of processor time.

On real hosts it still fed itself: senders moved and dialled, posts were repeated three times each, and rests ended together. [Those loops are cut](../starved-hosts.md), for phones too. A host that stays well below its need is still late for as long as that lasts.
One whose queue had once passed 2 s [never recovered](jammed-host-never-connects.md), which is mended but for far longer queues.

Tests: `TestTheMachineThatIsStarvedKeepsItsOwnPeersOnTime` in `test/sim/seeds` failed before. `TestKnownShortages/K28` is expected to fail. It plays the one seed of 85 that is late, with 5.05 s.
The simulator has no TCP repeats, so only `shardline-lab rig weak-host` shows all that is left.
