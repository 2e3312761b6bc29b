# An upload that outlasts its attempt

**Problem.** An attempt can be saved for at most 30 s after it was made. At 32 kbit/s a post of 128 KiB takes 33 s, so every copy had expired when it arrived, and [the client sent another for ever](bugs/reports-slow-uplink-resends-for-ever.md).

| option | verdict |
| --- | --- |
| Date the attempt for its expected arrival | Not built, although it was the first plan. A home also turns away an attempt whose sender was last seen alive over 30 s ago, and the order between a program's runs rests on that. The first copy would be wasted too, since nothing has yet told of a slow link. |
| A longer lifetime | Not built. Later posts wait that long behind one that was given up, and deletions and backups count on the 30 s. |
| The bridge keeps the payload, and the repeat leaves it out | Chosen. No rule about time changes, and it is all inside the link. |

Once a frame has been arriving for 2 s, its bridge says in `Progress` that it keeps payloads. It keeps the last four of 8 KiB or more, for 30 s. A repeat names its payload by the channel, user, key and the salt's stem, which is a hash of the payload.
Comparing the bytes was no option, because an app may reuse its buffer after `unknown`. If the payload is gone the bridge says so, and the next attempt is whole. An older bridge never says that it keeps any.

Three more rules were needed.

- In TypeScript, a post whose attempt has lapsed goes before others. Otherwise channels take turns, and seven pictures push each other out of the four places.
- At 32 kbit/s the first `Progress` comes after 0.7 s. By then the sender had taken the silence for loss, and had put copies on both links: 47.6 s in place of 33. So the silence after a send of over 64 KiB counts from 1.5 s later. One second fell just short at 16 kbit/s.
- The models passed by then, but the tester's script on real TCP took 135.7 s and sent 542 KB. A lost packet paused the bridge's words for over a second, and the TypeScript client left that bridge as silent. Once a bridge has said that it keeps payloads, a pause is now excused for as long as the rest of the upload needs, up to 5 s. The script then took 35.1 s and sent 140 KB, in one run.

**Cost.** A link that has been slow can hold 512 KiB at its bridge, outside the budget, until its first frame after those 30 s. A send of over 64 KiB that is lost without any word is repeated 1.5 s later than before. In TypeScript, a bridge that freezes during a long upload can be left up to 5 s later.

**Limits.** A Go send still ends as unknown after 12 s. Its repeat is saved as soon as the one copy has crossed. It was not run on real TCP, and has no excuse for those pauses. A link that breaks takes its payloads with it.
