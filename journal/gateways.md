# Gateways

**Problem.** Phones take every byte from our servers, and the only way to add a server was to give it seats, which moves stored data. A storm of phones also shared its processors with saving. [The split of the bridge](two-halves.md) had left a half that runs without seats, but nothing that trusts it, groups it or limits it.

Only the chosen options were built. The others were weighed on paper, and have no figures.

## Trust: one key for all

| option | outcome |
| --- | --- |
| List each gateway in the map | Rejected. Every start would need the offline key. |
| The credential signs a certificate for each gateway's own key | Rejected. A gateway that enrols itself has the credential, so a thief gains as much either way. It would add a certificate to every challenge, a second check of each seal, and a way to share the tokens' secret. |
| **Every gateway uses the credential as its own key** | Chosen. Seals, passes, receipts and TLS needed no new format. The tokens' secret is the key's agreement with itself, so revoking the key changes it. |

The price is that one gateway cannot be revoked alone. A random id for each run stands where a seat's signer does, so a restart is simply a new gateway, and two with one name cannot be confused.

The map's first line still says 3. With a 4 there, the first credential would have locked out every phone of the last release, although those need not understand the new subject.

## What bridges take from it

A list of requests in `bridge/gateways.go`, and nothing else. Gateways are not among the map's bridges, so no quorum, witness or survey can count one.

That had a cost which was not foreseen. A revocation reaches as far ahead as the fastest backend clock that *bridges* have seen in grants, and with all phones on gateways they would see none. So a gateway passes on such a grant, and the bridge checks the issuer's signature itself.

A revocation waits for no gateway. So one that has no quorum's word from the last 2 s admits nobody, and holds joins and state followers, which it would answer from memory. Readiness waits 5 s, or one election would take every gateway of a one-shard network out of its balancer.

Holders of healed shards are proved by signed words, but the code that checks those imports Raft. A gateway instead believes what two bridges say alike.

## Groups: each gateway owns one

| option | outcome |
| --- | --- |
| Disjoint threes, worked out from the list | Rejected. They need agreement, leave one or two over, and one death can shift every later group. |
| Successors on a hash ring | Rejected. It is stable, but some gateways would keep the standbys of many. |
| **Each picks two partners, and keeps them** | Chosen. Nobody has to agree. Each works out the others' choices first, so that they do not all pick one newcomer. |

To the roster a group is a shard, and a gateway that is a partner of several is like a bridge with several seats. So the census, notices, invitations and handovers are the bridges' own code, behind `roster/groups.go`. One rule did not carry over: a bridge that hears no other seat takes its own link for jammed, which for the last of two gateways would have lasted for ever.

In the seeded test, up to 24 gateways in one to four zones, a newcomer costs the others at most six partners, and with even zones none is in more than four groups. Choosing takes 0.8 ms for 100 gateways and 7 ms for 300, about four times a second under the lock. That needs a cheaper rule beyond a few hundred.

## A user's limits

| option | outcome |
| --- | --- |
| Divide each limit by the number of gateways | Rejected. With a hundred, a user's second device on one would be refused. |
| Ask a bridge before each admission | Rejected. It adds a round trip to every return. |
| **Report each second, and apply the totals afterwards** | Chosen. The ledger is at the leader of the user's shard, and is never stored. |

With four gateways, a user who asked for 40 signals a second for 30 s got 248. One bridge would allow 200, and four unconnected ones 800. Of 24 devices under a limit of 6, from 4 to 6 were left in each of 100 runs. At first a gateway waited 5 s again after each shedding, and in 2 of 21 runs one device too many was still there after 30 s.

## Figures

These are single runs on three shared cores over loopback, to see that it works. They compare nothing.

| case | result |
| --- | --- |
| From the start of the process to `/readyz`, three runs | 0.05 s each; with one of four bridges frozen, 0.05 to 0.07 s |
| `zone-frozen`, 900 phones, seed 7101, two gateways | The slowest delivery took 2.5 s. |
| The same with three, and with four | 1.1 s, and 1.0 s |

None of those runs lost, repeated or refused anything. With one of four bridges still on the last release, and leading a shard, 60 posts through a gateway took at most 47 ms each.

## What a gateway tells the bridges

- Once a second it sends its **card**, with its addresses and partners, to the three bridges of shard 0. They answer with
  all gateways' cards, from which each picks its own partners. While none of the three answers, the groups stay as they are.
- It goes by a [healed](../docs/healing.md) shard's new holders once two bridges have named the same ones.
- It reports each user's devices and spending to the leader of the shard that the user's name hashes to.
- It shows the bridges any grant that is [dated ahead](../docs/access.md#clocks-that-differ), and they check it themselves.

A gateway that has heard no bridge for 3 s asks its phones to look for another server, about 600 of them a second. A phone
moves if it finds a bridge, or a gateway that is in touch with them. In simulation, one could post again after 3 to 5 s at
another gateway, or 7 to 14 s at a bridge. By arithmetic, 50,000 phones need at least 80 s to leave.
