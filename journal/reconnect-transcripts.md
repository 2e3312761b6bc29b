# Transcripts for reconnecting

**The problem.** Dialling, standbys and failover are written in Go and in TypeScript, and only sending had shared transcripts. Nothing showed where the two had drifted apart.

**The form.** The sender's transcripts give exact times, which works because it draws no random numbers. An uplink scatters nearly every wait. Exact times would need both clients to draw the same numbers in the same order,
and would test one seed. So each line in `internal/peer/uplink/testdata` has an earliest and a latest time, and both clients play it with several seeds against scripted bridges.
The events are only what a bridge or an application can see, so the transcripts outlive a rewrite of either client. The 21 files held with 2,000 seeds in Go and 25 in TypeScript.

**What they showed.** In these cases TypeScript differed for no reason, and now does as Go does. Round trips were 20 ms.

| case | Go | TypeScript before |
| --- | --- | --- |
| The first standby | Dialled after a beat that allows it, at about 1.7 s | Dialled at 60 ms, also where the primary held standbys back |
| A member loses both its bridges, or returns with posts to send | Its `Hello` is urgent, which keeps its place in a nearly full shard | Never urgent |
| A handover in mid-send, to a standby with a queue, or to the primary itself | It stays | It moved, or dropped its standby |
| A handover to the third seat | Dialled at once | Dialled up to 2 s later |
| Every bridge says `INCOMPATIBLE` | 7 or 8 dials in 20 s | 23 to 25 |

The first has a cost: a new client is without a standby for its first 1.7 s, and its two routine pings no longer leave together.

**What still differs,** each marked in its file:

- TypeScript holds two links at most, so it drops its standby before it tries the third seat. With both bridges frozen, it was back after 2.8 s, and Go after 1.9 s.
- It dials a second seat after 0.5 s, and Go after 1 s. A bridge tells a native caller within 0.4 s that it waits at the door, and cannot tell a WebSocket.
- Where a spare standby is turned away, it tries the last seat too, and Go asks for more frequent beats.
- Across a partition it dials about once a second. A Go peer with nothing to send dials a third as often.

The two also ping at different intervals, which the transcripts do not record.
