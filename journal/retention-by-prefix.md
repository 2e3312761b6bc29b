# Retention by prefix

**The problem.** A network had one retention. A model-run tester who planned a launch wanted direct messages gone after 30 days, and clubs kept for ever.

**The design.** A shard's cutoff was one stamp, which about 150 lines used. It is now `expiry.Cutoff`: that stamp, and one for each channel or prefix that has a retention of its own.
Changing the type made the compiler list the places that take a cutoff. Each now asks for its channel's, or says that it means the network's.
The leader logs them all, so every seat frees the same send keys at the same entry.

| option | why not |
| --- | --- |
| The leader saves a deletion for each old message | It needs no change to the store. But each takes a `seq` and a tombstone of 375 bytes, and readers get `deleted`, not `expired`. |
| Each seat goes by its own map | Seats would differ on whether a send key is free, and so fork. |
| Keys of their own for each retention, as state has | Whole periods could be dropped unread. But setting a retention would first have to move all the prefix's records. |
| The longest prefix decides, as for rates | Then removing a rule can shorten a retention, and two harmless changes that cross can delete messages. With the shortest deciding, only adding a rule deletes, and only that asks. |
| Sweeping by periods, as the network's retention does | The periods between the two cutoffs hold every other channel, so each start would read most of the store. The sweep instead seeks each of the prefix's channels in the index of stretches. |

None of these was built or measured.

**An old map expires nothing.** The facts are guarded, so the longer of two that cross counts. A bridge gives its seats no retention until it has heard from most others.
Seats tell each other a digest of their rules, and the leader moves no such cutoff unless all in touch agree. So a change pauses the others for the seconds that it takes to spread.

**Time.** Messages age by a clock that an outage sets back, until a whole retention has passed. With a year for the network and a day for a prefix, the prefix would have stayed late for a year.
So each rule makes that lag up once its own time has passed. A second outage within the longest retention still leaves it late.

**Tails** have one place for a shard, and these messages expire in the middle of what is kept. A tail that was owed some gets one `expired` when it comes to the last of them, and skips nothing else. An export notes that and goes on.

**What it costs.** Each log entry takes 10 bytes and the name for each rule. Every 30 s a seat makes one seek for each channel under a rule.
A backlog goes message by message, which took 705 s for 10.5 million when [the network's retention did so](aged-stores.md). That was not measured again.
Tombstones keep their users' and channels' names until the network's retention takes them.
