# A gateway that had lost the bridges kept its phones, unless a partner was better off

**State:** fixed

A model-run tester cut gateways off from every bridge, but not from phones: a lone one, three of three, and one group among six. Their connected phones, Go and TypeScript, stayed `stale` for all 20 to 38 s of the cut, and saved no post. Nothing was lost. A new phone reached a bridge or another gateway within 1.1 s. With one sound partner, phones moved within 0.8 s.

**Cause.** A client leaves a stale primary only for a better member of its group, and falls back on the bridges only after failed dials. A gateway that turns unready refuses new peers, and keeps those that it has.

**Fix.** A gateway that has heard no bridge for 3 s asks its peers to look around, by a `Handover` that names nobody. It asks about 1,000 in each 1.6 s, however many it has.
Such a peer keeps its links, and visits a bridge or one of its configured URLs as a guest, in turns. It leaves only if it meets a bridge, or a gateway whose challenge tells the time, as only one in touch with the bridges does. Its usual search does the rest.

| other way | why not |
| --- | --- |
| The gateway sends its peers away, even slowly. | It cannot tell its own cut from an outage of all bridges. Each peer that it sent away would then dial once a second until the end. |
| A client looks around once it has long been stale. | One shard without a quorum would send all its readers to knock at the bridges. Nor does a client know how many others are looking. |
| The gateway asks when no shard has a quorum. | A bridge that has outlived the other two would get every gateway's visitors. |

These were weighed by argument, and not built. The first build drew the URL at random, and took up to 56 s, since a visit to its own gateway costs a client 10 s. URLs now take turns, and those of its own links come last.

**Measured** on virtual time, with real servers and a Go phone, from the cut to its next saved post, in 160 runs each: 3.4 to 5.3 s to a sound gateway outside the group, and 7.3 to 14.1 s to a bridge when all three gateways are cut off. Without the rule, it had not moved after 60 s in either case.
In the transcripts, both clients are at a bridge 3 to 10 s after they are asked. With all bridges down, they keep their links and visit a gateway once in 10 s. With one bridge of three left, nobody is asked.

**Cost.** While all bridges are down, each gateway causes up to about 600 visits a second (calculated). That pace also means that a cut-off gateway with 50,000 phones needs at least 80 s to lose them all.
Clients of earlier releases ignore the request. A phone that has moved to a bridge stays there while its links last.

**Tests.** `TestPhonesLeaveGatewaysThatHaveLostTheBridges`, `TestPhonesKeepTheirGatewaysWhileTheBridgesAreDown`, and the transcripts `gateways-cut-off-*.txt`. No test has enough phones to reach the gateway's bound.
