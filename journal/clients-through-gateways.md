# Clients through gateways

**Problem.** Both clients knew three seats by key, from the signed map. A gateway is in no map, has no seat, and stands
behind a URL that leads to another one each time. [Gateways](gateways.md) has the servers' side. The aim here was to
change whom a client dials, and none of its rules on when to dial or to fail over, which took many releases to settle.

## What was chosen

A gateway stands in for a seat. Its name in the dialler is the URL that was dialled, and becomes its own URL once its
challenge has come. Every rule that orders seats by their last failure then works unchanged.

| question | answer | the other way, and why not |
| --- | --- | --- |
| Which of the options' URLs are gateways? | Those that are no bridge's in the map, if the map has a credential. One that answers as a bridge is struck off for that run. | Remembering each URL that has once answered as a gateway needs a new stored field in both clients, and a guest's visit whenever that is lost. |
| Where does a return go? | To the balancer. | The last gateway could resume TLS, but new gateways would then get only new devices. A post still goes to a known senders' port. |
| Where does a failover go? | To a partner, and then to the balancer. | A balancer leads to a frozen gateway until its health check fails. nginx without such checks does so for ever. |
| The balancer leads to a gateway that the client has already. | The new link is closed before its Hello. If the old one is silent, it is the old one that goes. | Always closing the new one leaves a client with one gateway waiting over 10 s after its address has changed. Now it is back 60 ms after its doubt begins (`gateways-alone.txt`). |
| When does a client fall back on bridges? | After a bridge has welcomed it as a guest, and three more dials of an entrance have failed. | Taking turns would put half of all clients that come out of a tunnel on the bridges, for as long as their links last. A full gateway is no failure, or a storm would spill over onto saving. |
| Does a new client keep its first link? | No. It fetches the map as a guest and dials again, as with bridges. | That would save one handshake in a device's life, and need a link that changes its role. |

These were decided by argument, and only the chosen ways were built.

## What the transcripts found

Fourteen new [transcripts](reconnect-transcripts.md) hold the two clients together. Reading their first output showed two mistakes:

- Both clients blamed a refusal on the gateway's own URL, and so kept dialling a balancer that led to a draining gateway,
  four to nine times in the first second. Now the URL that was dialled is blamed too, and the second dial goes to a partner.
- On a revocation TypeScript closed its primary first, and so promoted the revoked standby for an instant. The primary now goes last.

One difference is meant. If the balancer leads a returning client to a frozen gateway, Go dials again beside it after 1.4 s.
A browser holds a second dial of one address back, so TypeScript gives the first up after 2 s.

## What Chromium behind nginx found

The test failed in 6 of its first 20 runs, at its last step. Two of four gateways were gone then, and one was frozen. The browser
never reached the fourth, and fell back on a bridge. A log of its dials showed three causes, which were mended together:

- Our nginx file chose the gateway with the fewest connections. A frozen one soon has none, so it got every dial. The file now takes them in turn.
- Dials of dead former partners counted towards the fallback. Now only those of an entrance do, which is the balancer's URL.
- The client could keep one dial of the balancer waiting for 12 s, and a browser holds all others of that address behind it.
  It now keeps its place in line at a partner, if it knows one.

With those, the unchanged test passed 29 of 30 runs. The other was its own race: it read the channel while a last post was still on
its way to the outbox. But in about one run of six, that step took about 15 s. The client spends dials on its dead group, and nginx
leads about every second one to the frozen gateway. By the logs it was then close to falling back on the bridges, as it should. So the
test was wrong to demand a gateway there, and was changed. It now demands that posts flow in that state, and that the browser
reaches the last gateway once the balancer has been told. Its faults and its checks of loss, repeats and order are the same.

## A whole group gone behind a blind balancer

A second reader, a model, looked for the cause of those 15 s. On busy cores the step took at most 1.5 s in 24 runs. It is slow when the drained gateway's last word names only gateways that are gone, as it can when the faults come within the 3 s in which a card ages.
With the browser's whole group lost at once, eight runs took 1.2 to 13.4 s. The only way out is then the balancer, and each of its dials that meets the frozen gateway costs 2 s. The dead gateways' turns stretched that to about 4 s, [which is mended](bugs/gate-balancer-waits-behind-a-dead-group.md).

| in `gateways-group-gone.txt`, where every dial of the balancer meets a frozen gateway | before | after |
| --- | --- | --- |
| Go's dials of the balancer in 12 s | 1 | 4 to 5 |
| TypeScript is at a bridge after | 10 s or more | 6.9 to 8.9 s |

The test cannot demand a gateway in that state. nginx asks no `/readyz`, and led one browser to the frozen gateway three times in a row. Falling back on a bridge is then right.
It now demands a gateway again whenever the drained one had named the survivor as a partner, and allows a bridge only otherwise.
A bridge could name ready gateways to its guests, which would spare the client the balancer's luck. That was not built.

## Callers' addresses

`go-proxyproto`'s own listener wraps each connection in a buffer, and reads the header outside the door's limits. Links
need the bare socket for their writes. So the door reads exactly the header's bytes, and the library only parses them.
The two kinds of proxy have separate lists. With one list, a client behind a TCP balancer could write its own `X-Forwarded-For`.
Both were tried by hand with TLS, through HAProxy and the shipped nginx file. CI has neither with TLS.

## Figures

These are single runs on three shared cores, which the peers used too. They show that it works, and rank nothing.
The trace is `commonhall` with 600 peers, two shards and three bridges, for 130 s. Every promise held in both.

| | three gateways | none |
| --- | --- | --- |
| Slowest delivery while a zone is frozen | 1.9 s | 1.3 s |
| Slowest return, of four in five | 3.0 s | 2.0 s |
| All servers' cores | 0.92 | 0.78 |

With 1,200 peers, markers and typing, those cores were full at the last return. 113 deliveries were late, the slowest by 0.7 s, and 233 returns were slow,
the slowest taking 8.8 s. Nothing was lost. That run had no control without gateways.

The audit's eight scenarios with gateways each held once, at 60 posts a second, which is under a third of its default.
At first they ran two at a time on those three cores, a quarter of what they ask for. `gateways-phones` and
`gateways-rolled-back` then had late deliveries, up to 28 s and 11 s, and held when they had the cores to themselves.
`gateways-away` failed first because the scenario was wrong. It told the checker that no news could reach the clients, but they had
fallen back on the bridges. It now only excuses their waits.

## Open

- With every gateway frozen, Go needs about 45 s by arithmetic to try the bridges, since each first dial gets 15 s.
- A client whose whole group is gone keeps dialling it in turn with the balancer, and may spend a working gateway's turn on a guest's visit.
- A client knows a gateway's senders' port only once it has met that gateway, so a failover to an untried partner has no shortcut.
- The lab has no balancer, and the audit cannot cut a gateway off.
- Two mismatches that a review listed are left as they are. The senders' port resumes no TLS session: senders are few, and resumption
  still exchanges keys. The store samples Pebble's allowance of compactions at each flush and each compaction's end, and not on a timer too.
