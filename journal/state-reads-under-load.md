# Reads of state share their work, and are charged for it

## The problem

History goes through a fair queue and a memory budget. State came later, and went round both. Model-run testers showed nine
ways in which that hurt, and all nine showed again before this change, with bridges and load on the same three cores.

| case | before | after |
| --- | --- | --- |
| Padded requests, at `--memory 256MiB` | 1,509 MiB | 59 MiB |
| 120 prefixes, at 256 MiB | 1,033 MiB | 172 MiB |
| 2,000 readers of large state, at 256 MiB | 419 MiB | 151 MiB, and no read failed |
| One user's 6,000 open reads | 27 of others' 60 reads failed, and changes took 22 s | None failed, and changes took 0.6 s |
| A burst behind a slow handler | The link closed in 3 rounds of 3 | It stayed |
| A burst on a link of 1 Mbit/s | Posts took 6.7 s | 1.1 s |
| 3,000 followers, and bridges killed in turn | All lacked the last write after 51 s | None was 5 s behind at any look, over five kills |
| 800 KiB of values a second, over round trips of 200 ms | Followers were 27 s late | 1.0 s |
| Two disks replaced in turn, under 600,000 reactions | 7 reads failed | None failed, and the slowest took 0.1 s |

Each is one run. We did not measure the parts of the change apart.

When the 2,000 readers' queries are all unequal, they ask three shared cores for 1.6 GB at once. The bridges then stay within
163 MiB, but 2 to 12% of the values did not come within the clients' 12 s, in three rounds.

## What we chose

**The home decides who goes next** (`internal/bridge/turns`). Each payer has a debt, which rises by a page's rows and bytes and
is paid off by real time. The least debt goes first, and reads and changes alternate. A request that has waited for a second is
refused with a hint, which is well before its bridge gives up. No page is made for a link between bridges that has 2 MiB waiting.

**The payer is the set of users who wait.** A bridge sends the sum of their names' hashes. So one user's 120 feeds share one
debt, and a feed that she shares with a crowd is not slowed by hers.

**Equal requests share a call, but never one that has been sent,** which could lack an acknowledged write. They gather behind
it, for up to 0.1 s or, for changes, 0.3 s. The slower the home, the more share.

**Followers that catch up meet.** Cursors that the bridge has just given share by their seq alone. A page that has more behind
it is cut back to a round seq, so followers that began at different places soon ask for the same pages.

**Windows have a room.** Half of it is for any window, and half is shared out by distinct users. A window that does not fit
keeps less, and its followers ask the home, at their own cost. A feed begins only for a request that waits, at a cursor that was
the latest just now, and ends if it has been behind for 5 s.

**Answers end at 128 KiB, and pages between bridges at 1.5 MiB.** A link's answers double, up to 1 MiB, while it comes back for
the rest within half a second. A seat's pages double while each comes within a second. At first we always asked for 1.5 MiB, but
that could never cross a link of under 5 Mbit/s in the 2.5 s of a call.

**A congested bridge gives its passes to users.** With every read made unequal, the one reader's 24 devices congested two cores and
took the passes, and one of the others' 60 reads failed. With a pass for each user, and one turn on two cores, none failed in three
runs, and the slowest took 2.1 s.

## What we weighed and left

None of these was built, so none has a measurement.

- *A fixed number of calls in flight at each bridge.* Few enough to bound large pages would cap a far bridge at a few hundred
  small reads a second. Looking at the link's backlog at the home bounds the bytes and not the count.
- *Virtual time in the fair queue.* A stream of newcomers never advances it, so a read's second page would wait for ever.
- *A cache of the pages for catching up.* A follower could get a value that is older than one which it has had.
- *One catch-up at a time for each prefix.* One user's old cursors would hold up a channel's other followers.
- *Answers of 128 KiB on every link.* Over a round trip of 200 ms that is 640 KiB a second, and a channel may take 1 MiB.
- *Telling the home when one caller has gone.* It would save at most a second's wait for one page, which its payer is charged for.

## What it costs

- `Fetch`, `StatePage` and `Listening` have new fields, which earlier bridges ignore. Their own reads are charged to the channel.
- A read can wait up to 0.1 s for an equal one. A seat that is building its index has both other seats make the page.
- A follower of all values, on a link that is slower than their writes, now falls behind in pages. Before, it lost its link.
