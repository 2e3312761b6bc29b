# The mesh's cost

## The problem

The first [mesh](mesh.md) kept lazy neighbours, took referrals and let weak relays sink, so that a lost parent was replaced without the bridge.
Each of those is a link, and each link a TLS handshake on two machines. In the first eighth, hosts were 39% busy with a mesh at rest and 60–70% while it dialled.
That puts an edge at about 4 ms of machine time, some forty pushes. A crowd that left or returned filled the peers' machines with handshakes, and late peers then looked like lost parents.

## What was tried

| change | by itself |
| --- | --- |
| 24 children a relay, one source a channel, and no lazy edges, referrals or sinking; a lagging relay takes no more children (08bc56a) | 5.93 to 5.83 writes a peer-second; frozen max 1.75 to 1.45 s (3,000 peers, one run) |
| One parent for several channels (82af6cb) | No gain in writes: 2.41 either way in the simulator. Kept, since it saves the handshake. |
| Offers paced at 300 a second a bridge, worthiest edges first (e92a034, 82af6cb) | The eighth's script: 701,210 late deliveries before, 293,255 after. The second run had another fault, below; with that mended and a lane for returners, 472. |
| A congested peer waits out its own queue before it repairs (f3d1a16) | 472 late to 112, one run each, with other changes between them |

While a member waits for a parent its bridge pushes, which costs the peer no more than a parent would. So pacing moves work to the bridge, and never delays a message.

That pace cost too much. Peers carried 71% in a fresh full shard, against 93% at 356f9af, and 89% in the half million.

## Pacing by answers

I counted a bridge's writes by their first frame, on real machines: 31,250 peers, and six bridges on two-core hosts. Pushes to members without a parent were over half of them.
The pace gave its tokens to any edge that a guessed audience called worthy, and the guess was wrong for every network but the million. So the idle time before the load went to edges that carried nothing.

| change, each on top of the last; one run each | carried by peers | a bridge's writes a second in calm | its host |
| --- | --- | --- | --- |
| 300 offers a second, 30 for unworthy edges (91b5d49) | 83% over the million's script | 8,500–12,000 | 67–74% busy |
| At most 24 offers unanswered, 8 for unworthy edges, with the same guess | 74% | 9,200–12,000 | 67% |
| **Places by the circle's size and the pushes so far,** and no savings for a channel of thousands (49d53bc, 764db3f) | **97%** | **3,900–4,500** | 49–56% |

The last row has two changes. By a model of the traces, the second alone cuts a peer's prompt deliveries in the first 3 s from 2.6 a second to 0.74 in the stand-in, and from 1.18 to 0.83 in the million,
and its steady writes by 2 to 6%. That was the cause of the slow first seconds: after a quiet start every channel spent its savings at once.

Timing the offers was not what helped, as the second row shows. I kept it because it needs no guess of what the machines can take, and deletes the audience's estimate.
An edge costs about 5 ms of the peers' machines, so a whole mesh is 11 s of their time however it is paced. What matters is the order. It now goes [by each channel's rate](calm.md#which-edges-come-first).

Three more changes came from the same counts:

- **A returning member is offered a parent at once** (32b2980). A write costs a bridge's host about 150 µs, and returners were pushed to for 12 s and more. An unanswered offer frees its place after 250 ms, because the queue may be the bridge's own.
  That exposed a fault: a peer took the round that was under way at its start for a possible replay, and waited for a repair.
- **Depth and room wait for the next beat.** An orphan's subtree reported its depth twice.
- **One child's repair warns its siblings** (70baeef). With it, peers carry 86–93% in the 3 s after a third of the relays die, in four runs. It was 76–88%.

## Repairs in a storm

With three-core bridges the peers' hosts fill first. Every relay is then a few hundred milliseconds slow, the ladder took that for a fault, and each repair was five writes: to the parent and the bridge, their answers,
and a word to the parent of what had come. They were a quarter of a host's writes at the worst moment.

| 31,250 peers, the million's script, one run each on the same hosts | repaired deliveries | over 5 s |
| --- | --- | --- |
| Before, twice | 295,000; 354,000 | 1,072; 10,333 |
| Rounds on every second tick while callers wait at the door (not committed) | 314,000 | 12,952 |
| **A parent that keeps speaking may lag by a beat, only a silent one is asked, and it is not told of the repair** | 191,000 | 848 |

The count of late deliveries varies more between runs than between these rows, so only the repairs are shown to have fallen. Halving the rounds cut a host's writes by a fifth, and lengthened every wait by more than it saved.
The patience first held for a parent that had been heard in the last second, which lowered the share after relays die to 83%. It now ends when the parent pauses: 88–89%.

## A starved peer rests

One host of the second million, and every eight-core host, fell tens of seconds behind and stayed there. Its peers got each message twice, from a repair and then from the parent, dropped that parent, and dialled the next.
To reproduce it I gave two of twelve hosts half the cores: 27,000 peers, the million's script, on two sets of machines.

| build | over 5 s | slowest | sends unanswered |
| --- | --- | --- | --- |
| Before | 1,054,139; 451,167 | 93; 75 s | 280; 60 |
| A peer that lags at three beats in a row leaves its meshes for 30 to 60 s (not committed) | 98,134; 103,125 | 15; 13 s | 0; 0 |
| **The same after 4 s of lagging,** and its bridge is told to offer nothing | 248,403; 230,062 | 23; 36 s | 19; 38 |

The second row failed the simulator: one pause leaves three lagging beats behind, so a thawed peer rested, and its bridge went on offering parents. The third mends that, but acts one beat later, which gives back part of the gain.
Its commit message has the second row's figures, which is wrong. A trigger that tells a new late beat from the memory of an old one should have both; I had no time to measure it.

A bridge that has slack ends all rests, and one that holds its peers back allows no new one. So a storm cannot move everyone to the bridges, and for that reason a rest helps little in one.

## Wrong guesses

- **The 21.8 s in the first seconds** of the second eighth looked like the mesh. It was a regression in reads: an idle home answered with group time 0, and every subscription reread its first message.
- **I deleted the door's `leisure`**, which lets spare standbys in only when a bridge is idle, because it starved one simulated seed. The next real partition had 230,823 late deliveries
  where the one before had 43: returners without a standby hedged, and their urgent dials passed the line. It is back (0b267a5).
- The returning lane first cost 7 turns a member. That left quiet returners in line for 9.3 s, so it is 4.
