# Ordering and saving

## The problem
An ack must mean two synced copies, every channel needs one gapless order, and a retry through any bridge must get the first
ack. Public stores that skipped one of these lost acknowledged writes on power loss, or gave partial history with no warning.

## Options
| option | what decided it |
| --- | --- |
| Senders or bridges stamp their own IDs | A smaller ID can commit after a reader has passed it, and a gap cannot be seen. Not built. |
| One Raft group a channel | 40,000 groups' heartbeats, and no shared fsync. Not built. |
| NATS JetStream with fsync | Measured: ack p99 19-39 ms at 3,000 a second, and 4.4-5.1 s without acks after a kill. Its leader syncs before it sends. |
| One group a shard, on etcd's `RawNode` | Chosen. It does no IO, so the roll call and a simulation fit round it, and asynchronous writes let the leader sync beside its followers. |

## Choices within it
**Decide at apply.** The leader's checks only save work. Expiry and order are decided when the entry is applied, in logged
time, so every seat agrees, and "expired" is final even if an old leader's entry turns up later.

**A short log, and snapshots by channel.** The research notes suggested streaming whole tables and ingesting them. But applied
state is append-only, so a seat's channel heads say exactly what it lacks. Sending only that makes a snapshot nearly as cheap
as the log, so the log can be 8 to 16 MiB and live in memory, and a transfer that the leader outruns is followed by a smaller
one. The price is staged records that the log may later overtake. The first design set each send key's index entry; on paper
a staged entry then hid the older one that a replay needed once retention was on. The index now appends, and each hit is checked.

**Look a key up once.** The first version looked every key up on the leader and again on all three seats. In a profile of
800,000 saves that was 39 of 156 CPU-seconds, and 46% of the one goroutine that applies. The entry now says when the leader
found its keys unused. The rate went from 27,200 to 48,500 a second, but the machine was busier in the first run, so
not all of that is the change.

**Queue delay needs a queue.** Refusing the busiest senders after 1 s of delay refused post 694 of an ordinary burst of 1,000,
when the race detector stalled the machine. Delay now counts only above 2 MiB waiting.

**The tail of a forced epoch gets new IDs.** The survivor's last entries may never have committed, while the lost seats
committed others under the same numbers. With the old epoch in their IDs, a cursor would match the wrong message in silence.
So they take the new epoch, at the price of a reset and a repeat for those that had in fact committed. To keep that tail
short, applied state is synced 200 ms after the last entry.

**An attempt belongs to an epoch.** A force could lose an acknowledged post while a copy of it waited in a frozen bridge, and the
copy was then saved after its sender's later posts (`simulate --scenario chaos --seed 5004 --peers 300 --shards 2 --bridges 4
--round-trip 300ms --warmup 15s --duration 40s`, at 09c9e4e). Keeping a new epoch shut until old attempts have expired would rest on
two histories agreeing about the time. So the attempt names its epoch. This is the one rule that is not decided at apply, since the
survivor applies its old log in the new epoch. The sender needs the mirror of it: a late ack from the old epoch must not settle
a send that has an attempt open in the new one.

**An attempt names a term.** A force also undid a refusal: the survivor's log held an attempt that a later leader had since vouched was
never saved. A backup, or any old copy of a disk, does the same.

| option | what decided it |
| --- | --- |
| Vouch only once both followers have taken an entry of this leader's | Built first (4525f26). It covers the three live disks and no copy, and never vouches while the old leader is dead. |
| A backup waits until its last entry has committed | It misses a replaced bridge's disk and a file system's snapshot. Not built. |
| Drop the survivor's last entries | It loses saved messages. Not built. |
| Never vouch | Sends lost with a link end unknown under overload. Not built. |
| Vouch only for attempts made since this leader was unrivalled | It trusts the sender's clock, and a retired leader that thaws could still log the attempt. Not built. |
| The attempt names the last term that its sender heard, and no earlier leader takes it | Chosen. |

Every log of the named term is a prefix of this leader's, and every later leader holds the committed stamp past the expiry. So no copy
can save the attempt, whatever the clocks say. Any term is safe to name, so the sender simply repeats the last that it heard. The price is
that a peer's first attempt at a home, and one in doubt across an election, cannot be refused.

The audit found the same for `key_reused`: a restore undoes the key's message, and saves the rival that a deposed leader had logged. I had
both clients call such a send unknown (c5e44b0, bd7998f). Then one fault was enough for an unknown, and a phone's next posts waited 15 s
behind it. It also gained nothing: the repeat that settles an unknown gets `key_reused`, and the restore still saves the first attempt.
So I took it back. `key_reused` is true for as long as the other message is, and the promises say so.

The group simulator now keeps every disk as it was after each write, and checks what a force from it would save.

**Signatures in batches.** With 4,096 posts in flight on eight cores, checks were 22% of the bridges' CPU, and each send took its own turn
at the lock and its own write. A link's waiting sends now go together, up to 64.

| a signature, in µs | check | sign |
| --- | --- | --- |
| Standard library | 37 | 17 |
| curve25519-voi, alone | 24 | 9 |
| In batches of 4; 16; 64 | 17; 13; 12 | |

With the outbox's heap ([overload](overload.md)), three alternating runs of the `save` row went from 39,800–41,200 a second to
49,300–51,400. JetStream with four streams saved 62,500–89,000 on the same cores. About half of what is left is Pebble.

**What an outside audit found.** A reset went to the last message of the cursor's epoch *or an earlier one*. After a wrong
backup was restored and then the right one, that skipped saved messages in silence, so it now goes to the start unless the
chain has the cursor's own epoch. A leader that was low on disk refused sends while it handed over. And a channel's reserve
was closed to a sender of 20 posts a second.

## Figures
Three hosts in one process, on loopback TLS and one disk, 1 KB in 2,500 channels, no signature checks. Single runs, on a
32-core machine that other jobs kept at a load of 50 to 190 (`go test ./internal/group -run '^$' -bench NAME -benchtime Nx`).

| benchmark | N | result |
| --- | --- | --- |
| SaveAt3000 | 45,000 | p50 1.3 ms, p99 5.3 ms, max 51 ms. An earlier run, at a load of 280, had p99 40 ms. |
| SaveFlatOut | 800,000 | 48,500 a second with 4,096 in flight |
| Refill | 2,000,000 | 15 s for an empty seat, beside 3,000 saves a second at p99 8.8 ms. Four attempts failed, probably when the leader resigned for the empty seat. |
| Page | 500,000 | 370 MB/s on one core, read for the first time: about half block reads, a third hashing |

Not tried: value separation, compression, a second database for the log, and resuming a broken snapshot.
