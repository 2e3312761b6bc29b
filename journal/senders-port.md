# The senders' port

**Problem.** When a fifth of `commonhall`'s peers return, they bring about 850 queued posts, whose 5 s start then. These are the times at which those were saved on real machines, in seconds after the return.

| run | native peers: the slowest | phones: the slowest |
| --- | --- | --- |
| Two runs on two sets of hosts | 1.5; 1.5 | 3.9; 4.1 |
| One on weaker hosts | 2.5 | 4.2 |

From there a post needed another 1.2 to 3.4 s to reach its readers, so 500 or more deliveries were late in each run. ([Far more were counted](cut-short-returns.md).)

A native peer names the urgent lane by ALPN. A browser cannot, so the door took the newest web caller first, and a phone with a post dialled more often than others.
While more call than get in, that is a lottery, and a lottery has a long tail.

## Options

| how a sender is told apart before its handshake | verdict |
| --- | --- |
| It is not: all shake hands, and then wait in a lobby | [Lost twice](patient-phones.md#what-lost), since the handshake is most of the cost. |
| A second host name | It needs another DNS name and certificate for each bridge, so by default nobody would have it. |
| A third port | It needs a new field in the map and a new rule in each firewall. |
| The bridge resets idle callers, who then wait for long | A page cannot tell a reset from a dead bridge or from having no network, after which it must be back in 3 s. |
| **The port that native peers use** | Taken. It is in the map and open already, and the door reads each ClientHello there anyway. |

Only the first and the last were built.

A bridge that has a certificate names that port in its challenge. A client that has a post and no bridge dials it **beside** its usual dials, at another seat if it can, and at most every 3 s.
Such a dial is in none of the dialler's other rules until it is answered. So a firewall that drops it delays nothing, except in Firefox, which holds other dials to that bridge behind it for up to 2 s.
In place of the first usual dial, it would have cost every sender behind such a firewall half a second.

A phone that has only lost its bridge does not use it. It cannot tell that from a blink of its own network, after which the whole crowd would be in the senders' lane.

## What each change gained

The rig played `commonhall`'s two returns with 2,400 peers on three hosts, and three bridges with `--short-of processor --regions --packet-cost 35us`. With 4,500 peers the machine itself was full, and two runs of the old code collapsed.
Times are in seconds. Each figure is one run, on a machine that other work shared.

| bridges of 0.55 cores | a fifth return, queued posts saved: median; p90; slowest | slowest delivery | four in five, the same | slowest delivery |
| --- | --- | --- | --- | --- |
| Before | 1.5; 3.2; 4.2 | 8.2 | 1.3; 2.5; 3.8 | 6.8 |
| The senders' port | 1.4; 2.1; 3.3 | 5.1 | 1.2; 1.7; 2.3 | 3.9 |

A phone sends nothing until it is welcomed, and its Welcome waited up to 200 ms to share a write with its first read. An urgent one now leaves at once, for one more write.
In two pairs of runs with 0.75 cores, the median fell from 1.02 and 1.03 to 0.91 and 0.77. The slowest, which were native peers', rose from 2.1 and 2.4 to 2.9 and 2.5.

On real machines, with other changes beside these two, the queued posts were saved after 0.65 and 0.61 s at the median in two runs, and 2.0 s at most. Phones were no longer slower than native peers by more than half a second.

## The crowd stands still

Those runs were still late, by up to 0.9 s. A saved post took 3.0 to 3.5 s to reach a phone that had stayed, and its head 4.5 s. The idle phones filled the bridges in the same three seconds, and their line made pushes merge.

So web callers are now [spread out as native peers are](spread-returns.md), after standing still for 2.5 s. But a web caller may also be a newcomer, or have lost its bridge.
The line therefore stands still only if about eight urgent callers have come within half a second, and no other seat has been lost for 10 s.

| the rig, a fifth return: without; with | slowest delivery | slowest head | all caught up |
| --- | --- | --- | --- |
| Bridges of 0.85 cores | 3.2; 2.9 | 6.1; 5.5 | 4.6; 8.1 |
| The same again | 3.7; 3.1 | 6.3; 5.5 | 5.3; 8.6 |
| 0.55 cores, which the posts alone seem to fill | 5.4; **6.0** | 8.1; **8.4** | 9.1; 10.4 |

It trades catch-up for the 5 s, which come first. Those runs took a third of the line for its number of phones. It is now a half, to cost the catch-up less, which was not run on the rig.

On real machines, one run each, with another trace. The second also has heads that do not wait for merging, and other changes.

| | a fifth return: slowest; those who stayed; caught up | four in five: the same | late in those returns |
| --- | --- | --- | --- |
| Before | 5.5; 3.4; 10.8 | 3.7; 2.4; 17.8 | about 2,000 |
| The crowd stands still | 3.3; 2.0; 11.7 | 3.1; 2.4; 17.7 | none of those listed |

That run still missed the 5 s when a zone froze, by 5 s. Too few senders called then to start this rule. The survivors' writes waited for up to 3.7 s.

## What the port costs

- A lone phone that reconnects with a post makes two handshakes at once. The second becomes its standby, or is wasted if it knows only one bridge's port.
- In an outage, a phone with a post makes about a third more dials, and so meets Chromium's throttle sooner.
- A page whose security policy names only the usual port gets a report of a violation.
- Anyone can call there, as anyone can name the urgent lane.
- A client learns the port from a bridge, and does not store it. So an app that starts in a crowd with posts in its outbox has no shortcut. Nor has one whose bridges are behind a proxy that ends TLS.

## Not built

- **The post in the first flight** would save one more round trip. But an attempt needs the network's time, which comes with the Welcome.
- **Resumption.** Chromium resumes its TLS sessions for WebSockets, and the lab's phone does not, so the lab errs on the hard side. The certificate's signature was 3% of a real bridge's time in a crowd, and the post-quantum half of the key exchange 4%.
- **One handshake in a cold start.** The link that fetched the map can serve only if its bridge has a seat in the phone's shard. Among 192 bridges, that is one case in 64.

## In browsers

A model-run tester tried the port in headless Chromium, against three real bridges with a self-signed certificate. Posts were saved by that port alone while the usual dials failed.
Under a security policy that named only the usual ports, they were saved as quickly, with one violation for each reconnection.

The dialler's model of Chromium's throttle gave these counts of reconnections that took over 3 s, each of 4,000 outages. All its clients have a post.

| outage | no shortcut | the port is open | a firewall drops it |
| --- | --- | --- | --- |
| Dials are refused for 3 to 19 s | 46 | 29 | 59 |
| The same, and one seat stays dead | 190 | 149 | 187 |
| Dials are lost for 3 to 19 s | 1 | 8 | 12 |
| The same, and one seat stays dead | 45 | 39 | 52 |
| Dials are refused for 20 to 32 s, and one seat stays dead | 8 | 9 | 2 |

So the shortcut changes little. But short outages, which had not been tried in that model, are late more often than long ones, with or without it.
