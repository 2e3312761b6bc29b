# An eighth of the million

## The questions

One machine holds about 16,000 peers at the million's load, and [a thirty-second](returns-on-real-hosts.md) has only four shards. No release since 0.9.0 has run with more.
With 16 shards, a bridge follows 16 homes, a fault reaches every shard's peers, and there are 24 chances of a starved bridge.

1. **Does `million` at an eighth lose anything, or collapse? If it is late, is that only to or from hosts of peers that are over 90% busy?** If not, the whole is not worth its machines yet.
2. **What does a bridge spend its time on at that size?**

That takes 125,000 peers, 24 three-core hosts for the bridges and 46 four-core hosts for the peers. It is played first on 0.10.0 (f6a21218), early enough to mend what it shows.

## 0.10.0

Both runs were on one set of machines, in one room, with 700 peers in a process. No host was swapped. Times are the slowest, in seconds.

| seed | most stolen: bridge; peers | calm | killed | frozen | a fifth returns; is back | late, of 113 million | lost, repeated or misordered |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1001 | 53; 57% | 16.4 | 10.8 | 7.5 | 30.7; 32.0 | 202,092 | 0 |
| 1002 | 55; 59% | 4.3 | 4.1 | 5.8 | 13.3; 16.2 | 44,305 | 0 |

The first run also had 41 refusals, and 4 sends without an answer in 13 s, all seen at the most starved host.

**It does not qualify.** Every host of peers had late deliveries.

- Until the crowd, the first run's late deliveries that the report lists were on one host of peers, which was 97% busy with 56% stolen.
- In the crowd, the returning peers' own posts took 3.5 to 28 s to be saved, which made their readers late everywhere.
- A bridge made only 120 to 290 handshakes a second in the crowd's first 5 s, and used 1.4 of its 3 cores. Its host was 90% busy, with 125 MB of catch-up to send.
- In calm a bridge took 0.5 cores and made 4,900 writes a second, of which 2,800 were beats. A peer took 410 µs a second.
- The last peer had joined after 50 and 56 s, where the whole is to start in 20.

## The questions for 34ea93be

Since then, callers try the next door sooner, a starved host keeps the connections that it has made, rounds are sparser, and servers poll their links.

3. **Does `million` at an eighth qualify now?** It is played on the same seed.
4. **Does `commonhall` at an eighth, with markers, typing and three regions, lose anything or collapse, with gateways on the bridges' hosts and without?** Gateways have run only on loopback, and at most four of them.

All three runs were on a second set of machines, from which less was stolen. So **they do not show by themselves what the changes gained.** No host was swapped, and no run lost, repeated or misordered a message.

| load; seed | most stolen: bridge; peers | calm | killed | frozen | a fifth returns; is back | four in five return; are back | late | refused |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `million`; 1001 | 45; 43% | 5.3 | 2.6 | 2.8 | 5.2; 6.3 | | 23 of 114 million | 0 |
| `commonhall`; 1003 | 21; 28% | 10.9 | | 16.1 | 11.9; 13.0 | 34.9; 34.6 | 211,448, beside 159 million | 46 |
| The same, with a gateway beside each bridge | 27; 40% | 20.5 | | 29.6 | 15.9; 17.6 | 26.9; 25.3 | 675,095 | 84 |

"Calm" goes by the time of the send, so it has the posts of the last seconds before the freeze. With gateways, one delivery of a post from the time of the fifth's absence took 32.9 s.

**`million` qualifies, by one run.** All 23 late deliveries were to readers on hosts that the report calls starved at that time, and 22 of them to the host with 43% stolen. 226 of its returns were slow, so the crowd still misses its 4 s.
In calm a peer took 280 µs a second, and a bridge 0.35 cores. Beats are now 3,000 of a bridge's 4,350 writes a second. The last peer had joined after 16 s.

**`commonhall` does not qualify.** Every host of peers had late deliveries.

- In calm a bridge used 0.86 cores, but its host was 67% busy, with 10,900 segments a second. So a zone's freeze fills the other two, and a crowd gets a fifth of a host.
- In the large crowd a bridge made about 380 handshakes a second, with its host 88% busy. Its 4,200 callers need 11 s at that rate, and standbys came on top.
- The hosts of peers were only 50% busy in calm. The same cores, with more hosts for servers and fewer for peers, are the next thing to try.
- About a quarter of the read markers were not saved, since congested bridges shed them: 141,724, beside 445,568 that were.
- A bridge's profile is flat. Writes are 13%, the collector 11%, the seats' loop 9% and reads of the store 8%.

**Gateways on the bridges' own hosts made it worse.** Two processes on a host need two sets of feeds, which took the hosts from 67 to 76% busy in calm. The gateways used 14.9 of the servers' 24.8 cores.
Gateways on hosts of their own were not played.
