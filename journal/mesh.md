# The mesh

**Problem.** Every subscriber must get every message within 5 s, at about one copy each, from relays that are not trusted.

| option | why it lost |
| --- | --- |
| GossipSub, a topic for each shard | Measured: 5.9 copies and 9,400 bytes a delivery, and silent loss from 60 posts a second on 500 nodes. It cannot see a gap. |
| Flooding a shard with all that enters it | About 1.7 MB/s a peer, for the 7 KB/s that it wants. |
| Bridges deliver everything | 36,000 messages a second from each of 192 bridges, against about 1,800. |
| A signed list of all heads, flooded in place of a link to a bridge | About 13 KB/s a peer, twice what it reads. |
| Random neighbours alone | With 20% bad relays and 4 neighbours, 16 peers in 10,000 have only bad ones. |

We chose a tree for each channel with lazy edges, and a beat from the peer's own bridge that names the heads.
[mesh-edges.md](mesh-edges.md) measures the number of eager edges.

## Where it differs from the starting design

- **Safety lives in one place.** The starting design had the mesh, the feed and the ring each fall back to history. We let
  every one of them *jump* to the head when it is too far behind, and gave the subscription's cursor the only job of
  filling holes. That removed all reordering buffers: a run that does not continue the chain is dropped.
- **Lazy edges are silent.** They were to exchange heads periodically. The bridge's beat already names the heads, and
  an idle peer's whole budget of 400 µs a second is about two wake-ups (we measure 279 µs with one). So a lazy neighbour
  speaks only when asked.
- **One lazy edge, not a few.** Each is a socket at both ends, and the next step of the ladder is the bridge anyway.
- **Seals are paced**, at most one in 30 ms for a channel. The first message after a lull is not delayed. It shows as a
  flat p99 of about 33 ms on one machine, where p50 is 3.6 ms. We took that for a cost that stops growing with the rate.
- **A run from the peer's own bridge is not signature-checked.** TLS has already proved who sent it.
- **Seals are checked with `curve25519-voi`.** The check was 30% of a peer's CPU. A check takes 37 µs in the standard library, 36 in
  CIRCL and 23 in voi, or 20 with a prepared key. A delivery among 150 peers went from 151, 158 and
  168 µs to 137, 143 and 148, run alternately. Prepared keys are kept, though their 2% is inside the spread
  of whole runs. Tables of our own for the bridges' keys would be faster on paper, and were not built:
  that is hand-made cryptography, and 80 KB a key in each process's cold cache.
- **Relays report their free places** to the bridge, which introduces each newcomer to the shallowest. We first planned to
  have the bridge track every parent, but that picture is lost when a peer changes bridge and keeps its edges.

## Keeping a tree within six hops

**Problem.** A relay that took a deeper parent moved its subtree down at once, and the subtree heard afterwards. Under cuts
at 300 ms round trips nearly every run had members too deep at some look, and about 1 run in 45 had one at two looks in a row.

`simulate --peers 1200 --shards 2 --bridges 4 --round-trip 300ms --warmup 15s --duration 40s`, with `mesh-split` and
`partition` at seeds 12000 to 12119. The first figure counts members that were too deep at any one look.

| option | too deep | runs that failed | copies, `mesh-split` | by peers, `mesh-split` |
| --- | --- | --- | --- | --- |
| Sink at once | 3,682 | 5 | 1.022 | 80.0% |
| Announce the path, and keep the bridge for as long as the news should take | 7 | 1 | 1.024 | 79.8% |
| Announce it, and keep the bridge until the subtree confirms. **Chosen.** | 0 | 0 | 1.021 | 79.7% |
| The same, and an orphan with children may take any lazy neighbour | 0 | 0 | 1.021 | 79.7% |
| The same, and an orphan keeps its old depth for 4 s, so as to need fewer confirmations | 0 | 0 | 1.022 | 79.6% |

All that the timer missed were children on a link that TCP had not yet revived after the heal. That also rules out two
options that we did not build. A parent that drops a child cannot tell it so, and a height reported upward goes stale.

Over seeds 20000 to 20399 of both scenarios, the depth check failed in 18 runs of 800 before and in none after, when no
member was too deep at any look. The mean of the slowest delivery went from 3.71 to 3.70 s, and idle traffic did not move.
The price is that a relay with a silent child stays on its bridge. Peers carry 79.8% of a `mesh-split` run's deliveries
instead of 80.1%, and as many as before by its end.

**Still open.** A relay that lies about its path hides depth and cycles. A relay that ends an edge itself, as after an
exile, does not wait for that child to hear of it.

## A stall as a frozen bridge thawed

Two 50,000-peer runs stalled for 1.6 and 3.8 s just as a bridge thawed after 12 s. The mesh was not the cause: all 64 machines had their slowest
delivery at one moment, in about the town square's home. Neither the simulator nor 11 thaws at 200 peers showed it, and our guess, a failed
election, was wrong.

The second run kept the bridges' logs. No term changed, but that home's leader fell silent for seconds, and the largest bridge peaked at 1.1 GB where it had
taken 0.65. Each read's confirmation sends a heartbeat, so a thawed seat has thousands to answer. Raft is still probing that seat, and follows each answer
with all the log that it lacks. In the group simulator a lag of 50 entries was sent as 2,804. A leader now sends the entries from one place to
one seat once a tick. That this was the large runs' cause is inferred from those signs.

## What failed

- The first threshold for a mesh was four members of a channel on one bridge in one shard. A 40-member channel over four
  shards and three seats then got only 42% of its deliveries from peers. It is now two.
- The first rehearsal on real machines (4,000 peers) had 20 late deliveries, 5.2 to 6.2 s, each to a single peer just
  after a bridge failed. Those peers had dialled their standby before they held a pass. The dead seat's members still
  counted, so the shard looked full and refused the promotion. The simulator found the same fault in the same quarter of
  an hour. No one-machine run had shown it, because there a Welcome never takes the second that starts the hedge.
- In that run, with a fifth of the relays cut off, p99 stayed near 1 s for the whole cut. Each channel found its dead parent
  separately, and only after two repairs.
- A sender whose two bridges were both cut off from a leader that kept its quorum was stalled until the heal. A hedge now
  goes by way of the seat that feeds the standby.
