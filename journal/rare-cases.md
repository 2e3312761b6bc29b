# Rare cases of the known issues

[Known issues and limits](../docs/limits.md) names every kind of open loss, wrong answer and hang. It had grown to 4,600
words, mostly of rare forms of those kinds. The forms that a bug's entry describes are now left to that entry. This entry
keeps the rest. None was mended or run again when it moved here, and the figures are the worst that were seen, some of
them with earlier builds.

## Lateness

- A phone that has waited 8 s in a crowd [tries one bridge at a time](bugs/phones-dials-shut-the-door.md), and so does a Go
  peer whose own link has a queue of over 2 s. If its network is cut just then, it can need 20 s to notice the cut's end.
- A burst of strangers' connections delays the peers that come after it, as a crowd does. A connected peer that cannot get
  back within 5 s waits for its turn to catch up, as a crowd's members do.
- A crowd that reads more state than the bridges can send in 12 s has some of its reads fail. So can readers of a large
  channel's state while all three of its seats are building their indexes.
- Thousands of large posts at once can stall an overloaded shard. On one core, that has made chat 109 s late.
- Delivery can be late if a bridge fails while the other bridges' disks are far overloaded.
- A peer with no standby is late if its bridge freezes while overloaded, and the next bridge that it tries is frozen too.
  Over 300 ms round trips, it is also late if its bridge is cut off one way.
- A peer whose path to its bridge breaks while both its bridges are congested can stay there for 10 s more. Its reads can then fail.
- A bridge that freezes while another of its shard [cannot carry its own peers](weak-bridges.md#what-is-left) has delayed
  deliveries by up to 13 s. In simulation, peers that return from a partition just as a bridge fails have waited up to 9 s.
- Over 300 ms round trips, an election can be late if it meets a lost relay or a post of over about 32 KB.
- The TypeScript client erases its own copy of a message before it delivers the deletion. So slow storage [holds its channel up](bugs/typescript-slow-storage-holds-channel.md).
- In Go, a post ends unknown if a slow link needs over 12 s to carry it. A repeat is saved once the first copy has crossed.
- A client whose own link has a queue of 0.4 s or more bears with silent bridges for up to 10 s. So does one that has
  twice in a row seen over 0.2 s and a round trip. A post ends that wait, unless the client has a standby and has seen the
  queue twice.
- After an outage of over about 15 s, Chromium delays each new connection by a random 1 to 5 s. In simulation, 2 in 1,000
  reconnections then missed the 3 s. On Linux before 6.15, TCP's back-off cannot be capped.
- A force took 103 s for an imported 1 GB.
- In the scheduler's model, [a write waits 1.5 s](bugs/write-waits-when-near-peers-vanish.md) when all of a bridge's near peers vanish.

## Forces and rollbacks

- After an undetected rollback, the operator can still recover
  [a post that a third disk had only logged](../docs/recovery.md#due-and-doubtful-posts).
- If the hosts' clocks went back too, a reader that resumes after another shard's ID can get no `reset` though that ID is
  lost.
- After a force, a reader that resumes after another shard's ID can be reset to the start, if the ID is lost or is from the
  time that a restore has cut off. One that resumes after another channel's ID can get a `reset` that drops nothing.
- A reader that polls by time can get a deletion twice, as it can a post.
- A force or a recovery saves a send that failed for reusing a send key only if the message that the key named is lost,
  and no bridge remembers the next Raft term.
- A deletion that ended unknown can take effect even from a `damaged-N` folder.
- A stranded post from after its user's revocation comes back only if the operator names that user, or if the revocation
  has been over for a day.

## Access

- Anyone who can connect to a Go peer without a standby can make it ping its bridge every 5 s, and try another if the answer is slow.
- A relay can [lie about its place in the tree](bugs/relay-lies-about-its-path.md). That only delays the peers below it.
- A revocation beside a stalled shard needs all the map's bridges but one, and a dead bridge counts until it is removed. It
  can also fail while that shard is moving a seat. A failed revocation can be missed by a bridge that loses its disk.
- A revoked user's post ends unknown, and not denied, if the only bridge in reach is frozen ([K17](bugs/K17.md)).

## Deletion and retention

- A deleted message's ID, user, device and send key are on up to five bridges, and on a stand-in for each of the two outside
  its shard that does not answer. A channel's own retention does not reduce them to a trace.
- An erasure that reaches a shard only after a force can miss a post which that force saved, if damage has destroyed the
  post's original time.
- A deletion that exists only in a survivor's log, or in a `damaged-N` folder, is lost if damage has destroyed its message there.
- With only two bridges running, retention goes by the slower clock. A force trusts the clocks where the operator's and
  those of two seats agree.
- In a `damaged-N` folder, a channel's own retention misses a message whose channel's name is destroyed. A post that a force
  gives a later time is kept for that retention again.

## Starting points

- If a peer's bridge itself started during a stall, a subscription starts 15 s before the stall's election, or 15 s before
  the call if there was no election. If the shard's machines were paused with their clocks, it can start earlier by the
  length of that pause.
- A mobile subscription without a cursor can bring the 15 s before a stall that came between its call and its first
  connection. Stalls that are under 10 minutes apart count as one.

## Files

- A quiet shard [leaves a file for each 70 minutes](bugs/aged-many-shards-start-slowly.md) in which it has a post, so many
  shards on few bridges make tens of thousands of files a month.

## Tests

- A few of the project's tests can fail on [a machine that is short of processor time](bugs/flaky-on-a-starved-machine.md),
  and some [are looser than they were](bugs/K35.md).

## Values that 0.9.0 has wrongly erased

- A backup that is restored on only one seat [may not bring such a value back](bugs/copy-under-retention-erases-state.md), and a
  follower that read from a harmed seat gets a mended value only with its next read.

## Releases before 0.9.0

- The repeat of a deleted post that a release before 0.4.0 sent [gets `key_deleted`](bugs/old-salt-cannot-prove-repeat.md).
- Deletions that expired under a release before 0.8.0 count as posts. A backup from before 0.8.0
  [can restore with other counts](bugs/force-cannot-know.md), if 0.8.0 or 0.8.1 upgraded the network, or if its hosts were
  lost before a `network check` had run.
- Releases up to 0.8.1 forgot a deletion when its message expired, so a restore under a longer retention can bring that
  message back.
- A restore can wait for [a slow search](bugs/restore-trace-misses-first-copy-of-retry.md) for deletions that release 0.8.2 or
  0.8.3 has let expire.
- A force from a `damaged-N` folder that a release before 0.9.0 has purged
  [can save a post that had failed](bugs/purged-salt-lets-failed-send-pass.md) for being out of order.
- With a client from before 0.9.0, a clock that was ahead can break a sender's order across its program's restart. Such a
  client's posts also wait with a crowd.
- The 0.8.4 TypeScript client [reports `damaged`](bugs/clients-rollback-to-0.8.4-damages-storage.md) for a storage in which a
  later client has left an unsent write to state, or an unsent post with `as`. Let the outbox empty before an app goes back that far.
