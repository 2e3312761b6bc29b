# Go peers on wss://, and the lab's phones

## The problem

Failover was written three times: in Go, in TypeScript, and in a phone that existed only for the lab. Every figure for crowds rested on
that third copy. It played no shared transcript, and CI never ran the command that compared it with the real client. And a Go app could
not work at all where only port 443 is open.

## What was built

A Go peer whose bridges are URLs dials WebSockets. It keeps its cores, and gains two small parts.

- `peer/web.go` is the driver's. A WebSocket may end at a proxy, so the peer signs its sends, checks the seal of each push, and without
  TLS asks for signed receipts. It takes compressed pages, and a dial that a post waits for tries the senders' port 250 ms ahead of the usual one.
- `uplink/web.go` and `webdials.go` are the profile: rare beats beside a standby, pings just after a beat, and dials that get no notices.

The lab's phones are now that peer, and 3,700 lines of the lab have gone.

| choice | other option | why not |
| --- | --- | --- |
| The driver turns a bridge's address into its URL | The core picks URLs | Every dial would need a second path. A seat without a URL now fails at once, like a dead one. |
| A `CONNECT` of our own, to the proxy that `http.ProxyFromEnvironment` names | `http.Transport` makes the upgrade | As I read it, it drops ALPN for an upgrade, and by that the senders' port knows a caller that names no host. Not built. |
| The phones of a process share signature checks, by way of the context of `Open` | A public option | No app needs it. Each phone still hashes every message, twice. |
| The folder keeps one bit, that bridges have a senders' port | A port for each bridge | A bridge names the port of its address in the map, so the bit is enough. |

## What the transcripts found

`uplink/testdata/web` has fourteen stories that both clients play in virtual time. A flag rewrites their lines from 400 seeds of Go
and 16 of TypeScript. A line bounds an event's times and its count, and not its order, because scattered waits change that from seed to seed.
My first profile had only quiet beats and a longer wait before a second dial. The transcripts and the lab showed that this was too little:

| difference | now |
| --- | --- |
| A second dial that won became a standby and was then promoted. That cost a round trip, and a crowded bridge takes the newest dial first. | Its Hello waits for the challenge, and asks to be the primary. |
| Dials followed each other after 1.4 and 1 s, post or no post, and were never renewed. | 0.5 s with a post, 1 s in a failover and 1.4 s in a return, as in TypeScript |
| An idle peer sent its primary 5 frames a minute, and TypeScript 7. | The same frames at the same times |
| The round trip was guessed from a dial that had waited in line. | It is timed from the challenge. |
| A read that waited 3 s for its dial was queued again, and the bridge got both. It ended 2,293 reads with a write of its own, where the old phones needed 792. | 558. This holds for native peers too. |

These differences remain. The first four are stated in the transcripts.

- TypeScript pings with each Hello, in the same packet, and pings a silent primary once more.
- In a crowd that lasts over 4 s, Go keeps one dial at each seat. TypeScript also renews one beside the dial that it keeps, so it makes 5 in the next 8 s, and Go 3. This is the one difference in dialling that makes the lab's phone cheaper for a bridge.
- In a cut of 20 s Go dials 20 times, and TypeScript 16.
- In an outage of 20 s Go dials 50 to 73 times, and TypeScript 40 to 45.
- After a failover TypeScript confirms its cursors with a read. Go leaves that to the hash in its join, which is cheaper for a bridge.
- TypeScript makes a WebSocket message of each frame, and Go one of each write.

## Wrong guesses and failures

**The lab never used the senders' port on one machine.** A bridge's web address had another IP and the same port, so a shortcut led back into the crowd.
The old phones hid that, since a sender dialled twice a second and so was always the newest in line. The new ones took 7 to 9 s to save a post, and
I first blamed their processor time. With the address mended, the slowest acknowledgment fell from 7.2 to 3.6 s, and the late deliveries from 9,382 to none.

**An overflow was on main for two minutes.** I added the limit on silence to `wire.Never`, so every Go peer dropped its primary. The tests failed, but a pipe
hid their exit code from the command that landed the change.

## How far the figures shift

One `commonhall` trace of 4,000 peers, of which 3,200 are phones, with markers, typing and screenfuls. Each of three bridges had one core, and all peers
shared five. Both kinds of phone ran against the same bridges, from before tokens and patient dials, in the order old, new, new, old.
Other work ran on the same host throughout. The real TypeScript client was not measured against bridges here.

| | old phones | new phones |
| --- | --- | --- |
| A bridge's µs a delivery, whole run | 59.1, 59.6 | 59.0, 60.4 |
| The bridges' µs a second for each peer, in calm | 387, 387 | 395, 371 |
| The bridges' segments a second for each peer, whole run | 3.49, 3.49 | 3.22, 3.40 |
| Handshakes for each peer, with the start | 7.2, 7.5 | 7.5, 7.9 |
| A peer's own µs a second | 541, 532 | 637, 643 |
| A peer's private memory, in MB | 0.56, 0.56 | 0.78, 0.78 |
| A fifth is back, in seconds | 2.6, 2.4 | **6.1**, 2.8 |
| Four in five are back | 6.6, 6.5 | **11.0, 9.0** |
| The slowest acknowledgment | 1.9, 2.3 | **6.1, 8.5** |
| Late deliveries | 0, 0 | **1,084, 226** |

So the costs of the bridges hardly shift, but **on eight cores a large crowd returns 2.5 to 4.5 s later**. In those seconds the cores were 93 to 98% busy with the new phones,
against 89 to 95% with the old, and the bridges were less often full. The report calls the sender and the reader of every late delivery starved. So the lab's own phones seem to be the limit:
each is opened anew from its folder, and decodes and hashes every push for itself. I did not prove that, and the rarer renewal of dials may have a part.
Earlier runs, with bridges that still spread crowds out, gave 5.9 and 8.8 s for the old phones and 7.4 s for the new, so the noise is as large as the shift.
Time a crowd's return only where the peers have cores to spare.
