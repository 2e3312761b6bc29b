# A kill while the bridges are short of packets collapses the shard

**State:** open

A load run showed it, with 4,500 peers on three bridges at 70 to 88% of their packets: no quorum, and 40 s behind until the limit was lifted.
The failover overfills the survivors' queues, the link between them loses packets, and repeats of sends keep the queues full. [Strain](../strain.md) has what was tried. Nothing more was tried in this round.

Test, expected to fail: `TestKnownLateness/K22` in `test/sim`. Three bridges use 75% of their packets. Its two seeds take 33 and 28 s with the kill, and 0.3 and 0.7 s without.

My first form used 85%, and collapsed just as well with no kill. Even at 75%, two of eight seeds collapse with no fault at all. At 70% four seeds held in calm, and one of them took 7 s with the kill.
