# What the audit may excuse

**Decision.** A window excuses a wait or a failed call, and never a wrong answer. Each check that was loosened after a false alarm was read again, and
planted faults showed what it then let through.

## Where the audit itself was wrong

- It wanted a send key to hold for ever. The promise is for as long as the message is kept.
- It timed the second delivery of a post that a restore had given a new ID, or undone and brought back, and it took a
  reset's fork from the last epoch alone.
- It delayed only the dialler's writes. Each bridge sends Raft's messages on the link that it dialled, so a stated 300 ms
  was 600 ms. Roaming subscribers also left too soon to get anything over such links.
- `shardline send` repeats a refused send by itself, which under overload looked like one slow attempt.
- At first every channel was busy, which hides a lost last message, and no log was long enough to need a snapshot.
- The first try at the stalled catch-ups passed, because its downloads were small enough to finish.

## An independent review of those changes

Each old check was wrong, and each replacement was looser than it had to be.

| Change | The old one | What the new one let through | Now |
| --- | --- | --- | --- |
| A key may save again under retention | Wrong by promise 3, though a fresh run did not trip it | A key forgotten while its old message could still be read | No later query may return the first message |
| Posts that a restore brings again are not timed | 20,689 false alarms in one run | Any delay in them, and 5,904 first deliveries made before any restore | Due 5 s after the restore |
| A reader in an abandoned epoch may be reset further | 426 false alarms | A reset to any place | To the fork or to the start |
| Half the delay each way between bridges | Gave Raft 600 ms | Nothing | Unchanged |
| Roamers stay longer | Too short to catch up over 300 ms | A quarter fewer resumes, in every scenario | The first length again, and long only after an empty visit or the last post |
| No command line under overload | Would time a refused send from its first try; a fresh run did not trip it | `tail` and `history` under overload | Only `send` is left out |

Two guards had no test: the Go check of a real seal, and the outbox's limit in bytes. Both held.

`throttled` then failed with seed 2: one peer had not caught up 5 s after its throttle had ended. The injector slept
off each read whole, and links read some 108 KB at once, so in three instrumented runs they stayed deaf for up to 5.2 s
after the recorded end. The sleep now ends with the throttle. The rate, the window and the limit are as they were.

## A review of the checker

### A stream and the kill of its peer

The reader that dozes notices a break up to 12 s late. Dating every break by a kill also excused a stream that the peer had dropped
earlier, which is the fault that this reader is there for, and any later end of `tail`.

| Option | Why not, or why |
| --- | --- |
| Date a break by when it is noticed | The first false alarms, and an early drop still passes if the reader wakes near a kill. |
| Wake the reader before each kill | No peer would die with a reader behind, which changes the workload. |
| Ask the reader's own socket | The peer's close waits behind the unread data. |
| Stop the peer, list its open sockets, then kill it (chosen) | Exact, and needs no allowance of time. `tail` has no such socket, so nothing excuses it. |

With that, no other window has to excuse a stream's end: it used to pass in any stall, freeze or cut.

### A denial that waited for the reader that dozes

With seed 1201, `grants` failed once: the reader that dozes was denied a channel "which no lapse of its grant allows", 10.5 s after a bridge's clock had gone back a day.
I suspected the clocks, and that was wrong. The checker dated a denial by when it was read, and this reader can read it 12 s late.

To show it, I ran thirteen such readers, a second apart, on one peer whose grants lapse. That gave 13 alarms, with and without a wrong clock. The prompt reader on the same peer
was denied four times, each 3.0 s into a lapse. The three dozing readers whose events I listed each got one denial for each of those, at once or at their next waking.

A reader that dozes may now read a denial late, but only on a connection that was open during a lapse of that peer. Such a connection is owed one, and its first denial ends it.
A longer allowance of time would also have excused a denial on a connection that began after the lapse.

That was still looser than it had to be: a connection that had outlasted the lapse could be denied at any later time. The denial must now come before any post that was sent over 5 s after the lapse.

### A reset in a shard that nobody forced

A query after another shard's lost ID [may get a reset that drops nothing](bugs/force-hides-rollback-from-other-shards.md). The first exception for that let two planted faults through, which the checker had caught before.
One reset took back the last message before the ID, within the allowance for clocks. The other came before the force that lost the ID. Both fail again, and are in `check_test.go`.

### A head between two restores

With seed 8212, `wrong-backup` called seven heads late. The first restore had undone a quiet channel's second post, and the second restore brought it back 8 s later.
The checker timed that post from the first restore, although it did not exist in between. It is now due 5 s after the second restore, as it is for a subscriber, and the posts made in between are timed too.

### What else passed

36 planted faults kept every promise under the old checker. They are in `check_test.go`. The widest:

| What passed | Now |
| --- | --- |
| Any delay in an acknowledged post, if its sender went away within 5 s | The sender's absence ends where anyone knows that the post is saved. |
| A stale answer, a reset or a new epoch at any time between a backup and its restore | The new epoch counts from the restore's outage. |
| A refused post that was delivered, if its retry came within 1 s | A sighting before the retry breaks `refused-never-saved`. |
| A post that an unknown attempt had saved was timed from the next attempt | From the one that saved it. |
| `expired` in place of a late message, or one that moved a reader back | `on-time`, `exactly-once` |
| A call that touched an absence could take any time, and so could any read that succeeded | The limit starts again at the window's end. |
| An answer that was cut short could begin anywhere | It must begin in the right place. |
| A subscriber that stayed `stale` for ever met every later `status` check | It must be told of the end. |

Two more lay in the rig. An ack could name a frozen bridge, or one with a stuck disk. And the sender of 20 posts a second in `throttled`
was marked as a flooder, so it could have been refused throughout.

One tightening was wrong at first. Timing posts from when a subscriber asked, instead of from `ready`, took in a post that it had
started after, and that a reset to the start brought 18 s later. Such a post now counts as coming again.

### New scenarios

| Scenario | At first, with seed 46 | After the product's mend |
| --- | --- | --- |
| `all-emptied` | `one-message` 450 times | Held, with seed 48 |
| `unforced-older` | `one-message` 1,685 times | Held, with seed 48 |
| `two-emptied`, `moves` | Held | Held, with seed 49 |
| `old-disks` | Not run | Held, with seed 48 |
| `offline-grants` | 63,924 late deliveries, where a call to the backend hung | Held, with seeds 46 and 50 |

`retention` failed with seed 46, by the old checker too: a Go read ended unavailable because a prune overtook it.
Every scenario has since held under the new checker, with one or more of seeds 46 to 50, or seed 1 for `quick`. The machine was
shared, and no delivery was late. That `retention` held with seeds 48 and 50 proves no mend, since its fault needs a coincidence.
