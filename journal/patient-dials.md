# Patient dials, full links, and waits that outlast their reasons

## A crowd that gives up its places

**Problem.** A WebSocket that waits at a door hears nothing, so it looks like a dial that a cut has lost. The TypeScript client gave each up after 2 or 4.6 s, and only its third dial was kept. A spare standby hurried as a sender does. [An earlier patch](patient-phones.md#kept-dials) kept all dials, and broke the promise to be back within 3 s of a cut.

**The rules,** which assume a door that serves in order of arrival:

1. The oldest silent dial keeps its place, for about 12 s.
2. Another starts beside it, at the next seat: after 0.5 s for a post, 1 s in a failover, 1.4 s on a return, and 4.6 s for a spare standby. Any word from a bridge starts that wait again.
3. In TypeScript the younger dials are renewed after 4.6 s, or 2 s for a post. They find the end of a cut. A Go peer sees TCP fail after 2 s, and a native one is told when it is in line, so it needs no second line.

`crowd-dials.test.ts` models 600 clients at three doors. An abandoned dial costs a quarter of a handshake there, which is a guess. The floor is what the doors need with no waste. These figures are from the first form of the rules, before the seats' order took open dials into account.

| need | floor, s | last in, s: before; after | dials abandoned by each: before; after |
| --- | --- | --- | --- |
| Return | 4 | 4.8; 4.2 | 1.2; 0.95 |
| Return | 9 | 12.7; 9.3 | 4.3; 2.5 |
| Failover | 4 | 5.7; 4.2 | 3.9; 1.25 |
| Failover | 9 | 29.9; 9.3 | 10.1; 2.75 |
| Spare | 9 | 20.4; 9.3 | 4.9; 0.5 |
| Return, one seat frozen | 9 | 13.4; 12.8 | 3.6; 3.0 |
| Spare, one seat frozen | 2 | 2.2; **5.3** | 1.25; 0.3 |

No real crowd of TypeScript clients was measured. A client cannot do with fewer dials: with one seat frozen, the two others must each get a SYN in every 3 s.

**What failed.**

- Keeping the first dial in Firefox, or where seats share a host, blocks the others behind it. There the second is kept.
- A guest's dial that was spared without limit blocked a seat's address in a browser. A sender was then up to 3.6 s late. It now gets 4.6 s.
- Dialling a seat again after 2 s, beside its open dial, piled dials up behind the browser's lock and brought on Chromium's delays: up to 2 returns in 100 were late. That is now done only while a silent link is still open, when the device's address may have changed.

**Go's wait after a cut is gone.** A peer with nothing to send paused for 1 to 2 s after each timed-out dial, and did not hedge, so that senders came back first. In the scripted cut it needed up to 4.1 s, and now 1.4. Its hedge now waits at the door as a newcomer's does, behind senders, and is closed if both dials turn out to be in line. The cost is 22 dials in 20 s of a cut, where there were 5 to 9. They reach no bridge.

## A link that its own dials keep full

A hundred clients share 512 kbit/s, with a queue of 0.8 s, and get ten posts of 1 KB. A handshake costs that link as much as four posts. Each figure is one run, on two busy cores.

| design | TypeScript | Go |
| --- | --- | --- |
| 0.9.0 | About 300 of 1,000 in 75 s | Not run |
| The floor: no client dials or moves | 22 s | |
| Patient dials alone | 932 in 75 s | 335 in 50 s |
| Fewer dials after two late words in a row | 750 in 50 s | |
| Fewer dials after one late word, and moves as usual | 744 in 75 s; an earlier form, 39 s | 557 in 75 s |
| No move either, after a late word of any bridge | 23.5 s, 28.8 s | 30 s |
| **No move if the primary's own last word was late** | 38 s, 60 s | 71 s, 33 s |

I expected dials to be the whole cause. Moves matter as much: each closes a link whose posts are on their way, and leaves the client to dial a standby. The quickest design lost because a queue on the way from the sound bridges then made a broken path cost 10 s, and load must not lengthen the time to notice a fault. So a client that has not yet heard a late word from its primary still moves once, and that is where the time above the floor goes. The slow runs were not traced.

**The rule.** A beat that is 0.4 s later than its bridge has announced shows a queue. For 15 times that long, and at most 10 s from the primary's last word, the client dials nothing that it can do without. A post, a stale home, another seat's notice or one prompt word ends that. **The cost:** if a cut follows such a queue and the old links do not survive it, the client is up to 10 s late.

## Every retry loop

| loop | longest wait | finding |
| --- | --- | --- |
| Seats, both clients | 1.5 s | Go's pause after a cut is gone. [Firefox's own back-off](bugs/firefox-slow-to-reconnect.md) is avoided. |
| The third seat, Go | 10 s | After a change of address beside a dead seat, only that seat was dialled: up to 11.6 s. The silent standby is now given up once the third has failed, and the peer is back within 3 s. |
| The third seat, for a stale home | 16 s | By reading, it rests only after an answer, and one rest is waived if both links are silent. |
| Spare standbys | 8 s | By reading, a doubt of the primary ends the wait. |
| Guests, for the map | 10 s | The rest after a silence outlasted the cut. A seat that refuses at once now ends it, and other bridges are asked before the failed seats. See [the sleeper](bugs/sleeper-searches-for-healed-shard.md). TypeScript's half has no test of its own. |
| Grants, TypeScript | 20 s | Without a grant it dialled nothing, so nothing showed that its network was back. It now visits a bridge as a guest, twice a minute while those answer, and asks its backend once a dial succeeds after a failure. A visit that a cut has lost takes up to 6 s to be replaced. |
| Grants, Go | 30 s | By reading, it already probes and starts afresh. |
| Grants, after the backend's own outage | 20 s; 30 s | Kept. Nothing tells a client that the backend is back, and all clients share it. |
| Reads, joins, watches, signals and state | 1 s | Only the limits were read. |
| Sends | 4 s | Not checked beyond that limit. |
