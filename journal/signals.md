# Signals and online counts

## The problem

A model-run tester built typing and presence from saved messages. Each cost a write to two disks and 230 bytes for every reader, and stale ones arrived after a reconnection. Only operators could see who was online.

## The design

A channel has a board in memory, with each user's latest signal. Everything downstream of it sends what has changed since it last spoke, so nothing queues, and a slow reader or a full bridge costs no memory.
The options below were weighed by reading and arithmetic. Only the chosen ones were built.

| question | chosen | rejected |
| --- | --- | --- |
| Who keeps the board | All three seats, each told by the sender's bridge. A listener's bridge reads the seat that feeds it. A failover then needs no rule of its own, at the price of three small frames for one. | The leader alone. An election would empty every board, and every bridge would have to follow the leader as well as its feed. |
| How peers get signals | From their bridge, with heartbeats, and at once from a budget of 480 writes a second. | Through relays. Signals would need seals, and every relay would pay for them, whether it listens or not. |
| Who is online | Users who watch the channel and ask for the count. A network that does not use the feature does no work for it. | The audience by which channels are throttled. It leaves out watchers, counts some devices twice, and each seat knows only its own followers' part. |
| A user on several bridges | Bridges name up to 64 users for each channel by hash, and the seat counts the distinct ones. | Only numbers, which would show a lone user with two devices as two. Always names, which has no bound in the town square. |

Signals write nothing to the log, so they need no feature level. An older bridge skips the frames, and the client says so after a wait.

## Wrong guesses

- The first bridge stamped each signal. But a frozen bridge reads its sockets when it thaws, so it would have given an old "typing" a new stamp and a new lifetime. The sender now stamps it, and the lifetime counts from that stamp.
- A bridge began afresh with a seat by going back to serial 1. A seeded test of lost frames, restarts and moves found that if this frame is lost just after an earlier first frame, the next one passes for its successor. Serials now never go back.
- The same test found counts that stayed old when a feed moved to another seat and back between two writes. The first seat's news had been dropped meanwhile, and it did not know. A new source now always begins afresh.
- That test at first allowed 5 s for counts to settle. One seed in 5,000 needed the full 6 s after which a seat forgets a silent bridge, because that bridge's last frame was lost. That is the design, so the test now waits that long.

## Cost

`BenchmarkASeatOfTheTownSquare` has 300 bridges bring one seat 2,000 signals a second from 20,000 users. The seat and all 300 bridges' cores together took 7.2 to 8.7 ms for each such second, in three runs. That leaves out encoding and the writes.
A listener in such a channel gets at most three samples with a heartbeat, and no packet more, unless it is a phone that would have rested.

Three bridge processes and all their clients shared four cores. Sixty peers each listened to 200 channels and subscribed to the busiest, which had 20 posts a second.
Each row was played three times in turn, for 6 s, with signals of 256 bytes. No post failed, and each run had its full number of deliveries.

| signals a second | a post's delivery, median | 99th percentile | slowest |
| --- | --- | --- | --- |
| None | 3.4 to 4.1 ms | 10 to 68 ms | 70 ms |
| 1,970 from 20,000 users | 3.7 to 4.3 ms | 12 to 50 ms | 53 ms |
| Six users flood: 80 taken, and 70,000 to 81,000 refused | 5.1 to 6.0 ms | 16 to 79 ms | 89 ms |
| Backends flood as 20,000 users: 37,000 taken, and 18,000 to 27,000 refused | 7 to 37 ms | 91 to 131 ms | 159 ms |

One bridge's memory rose from 52 to 160 MB by the end of the backends' first flood, and was 176 MB after their third. The audit's `floods` and `overload` scenarios held with signals, at 60 posts a second.
Signals have not been measured under the lab's load, or on real machines.

## The design in short, as of 0.11.2

A bridge passes its peers' signals to all three seats of the channel's home, which keep the latest in memory. One seat
sends each bridge what has changed, and that adds it to each listener's next heartbeat. Peers do not relay signals.
A bridge that starts or gains a seat copies the signals that still last from the other seats, 4,000 a second from each.

A signal of a small channel usually takes under a second. At a bridge with 2,000 phones or more, small means up to four listeners there.
