# With many watched channels, one short pause made bridges move their feeds without end

**State:** fixed

**Found** by a model-run tester. On three bridges, 150 users watched 2,000 channels each, and one bridge was paused for 3 s. After 45 s all 300,000 channels were still stalled.

**Cause.** A bridge that moves its feed asks the new seat for every channel again, and the seat reads its disk for each. Once that took longer than a tick and 250 ms, the seat counted as late, and the bridge began again at another.

**Fix.** A long list goes in pieces of 256 channels, each with a probe behind it. The seat's word at each tick then echoes how far it has read, and a seat that gets on is not late.
For a disk that cannot give one piece in a tick, the bridge's patience doubles with each seat that it leaves amid a list, up to 8 s. A feed does not return to its chosen seat amid a list either. None of this needs anything new of the seat.

**Cost.** One more probe for each 256 channels. A seat that loses its quorum amid a list can be left up to 8 s later, but only after other seats have failed at that list.

**What is left.** The home's channels are stalled while the list is read, and once more when the feed returns to its chosen seat.

**What failed.** The patience first ended with any finished list. On a slow disk the return to the chosen seat then began the moves again. Probes that had waited behind the list also raised the estimate of the round trip, so that a seat which stopped was left late.
Sending each piece only after the last one's echo was weighed, but it costs a round trip for each.

**Tests.** `TestAFeedOfManyChannelsSettlesAfterOnePause`, which saw 29 moves in 30 s without the fix, and `TestAFeedLeavesASeatThatStopsAmidItsChannels`.
