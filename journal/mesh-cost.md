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

## What it costs

A bridge with 3,333 peers offers about 50 small edges a second, so meshes of small channels take minutes to form. In an 18 s run of one full shard, peers carried 71% of the
deliveries, against 93% at 356f9af, and the bridges used 4.0–4.2 cores against 4.2–4.5. With the million's traffic model, where large channels carry most, the share is 89%. The target is 95%.

## Wrong guesses

- **The 21.8 s in the first seconds** of the second eighth looked like the mesh. It was a regression in reads: an idle home answered with group time 0, and every subscription reread its first message.
- **I deleted the door's `leisure`**, which lets spare standbys in only when a bridge is idle, because it starved one simulated seed. The next real partition had 230,823 late deliveries
  where the one before had 43: returners without a standby hedged, and their urgent dials passed the line. It is back (0b267a5).
- The returning lane first cost 7 turns a member. That left quiet returners in line for 9.3 s, so it is 4.
