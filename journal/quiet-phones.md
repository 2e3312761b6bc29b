# Letting an idle phone's radio rest

**Problem.** An idle phone had about 3,100 bursts of packets an hour: a beat every 1.6 s, and a ping with its answer on both links every 5 s. The aim was 1,000, while a frozen bridge still costs at most 2 s.

| option | outcome |
| --- | --- |
| No standby | Not built. The phone could then find a frozen bridge only by a missed beat, and 2 s would need more beats than before. |
| **Pings leave when a beat arrives.** The primary gets one after 8 s, without an answer, and both links one with an answer after 24 s. | Chosen. By arithmetic this alone leaves the beats' 2,250 bursts. |
| **Beats with no news are left out for up to 3.8 s** | Chosen. That makes 947 bursts, and the real client has between 900 and 1,000 against scripted bridges. A frozen bridge is found by the other seats' hint, as before. |
| All of a phone's beats 3.8 s apart | Not built. Watched channels' counts travel with beats, and would have missed their 5 s. The bridge still looks for news every 1.6 s. |
| The bridge notices a write that is not acknowledged, and has the standby hint that one phone | Not built. It would remove the cost below, except behind a proxy, which acknowledges for the phone. |

**The cost** falls on an idle phone whose own path to its primary breaks, which no seat can see. It notices after up to 4.2 s, where it took 2.0 s. Three limits keep that within the 5 s:

- The client asks for 4.2 s less ten round trips. So it has the full 3.8 s up to 40 ms, 3.2 s at 100 ms (1,125 bursts an hour, by arithmetic), and ordinary beats from 260 ms.
  It first asked for 4.4 s less six, which was tested only at 20 ms. A model-run tester broke both paths at 100 ms, and the move alone took 5.2 s, where 0.7.0 took 4.0.
- The time for which beats were left out comes off its wait for the standby's answer, so that it reaches the third seat in time if both paths break.
- The bridge grants the rest one beat at a time. It grants none while it has slack or misses another seat, or to a phone whose pushes follow each other closely.

Native peers do not ask for it, since their beats name the heads that they get from relays.

## Longer round trips

These are the real client's bursts in an hour against scripted bridges, from 12 minutes of virtual time. A burst ends after 100 ms of silence, so from 150 ms on a ping's answer counts as one of its own.

| round trip, ms | 20 | 40 | 60 | 80 | 100 | 150 | 200 | 300 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| bursts | 950 | 950 | 1,000 | 1,060 | 1,125 | 1,920 | 2,235 | 2,810 |
| if an answer counts with its ping | 950 | 950 | 1,000 | 1,060 | 1,125 | 1,335 | 1,640 | 2,250 |

So the aim is met up to 60 ms. It needs 3.6 s between beats, which leaves 1.4 s of the 5 for a beat's slack, the standby's silence and the way to the third seat.
Dialling the third seat while the standby is being asked would, by arithmetic, carry that to about 110 ms. We did not build it, because every late beat would then cost a handshake, and dials are what turns a crowd into a collapse.
Longer rests would break the 5 s for a phone whose paths fail, which comes before cost.
