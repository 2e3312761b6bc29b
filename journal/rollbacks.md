# Rollbacks that the seats miss

## The problem
Hosts that go back to snapshots look like a power cut to themselves, and the shard uses lost numbers again in the same epoch. On real
processes, with 3 messages kept, 5 lost, and then 0, 2, 5 or 8 new ones, two hosts and three gave the same:

| reader | before | now |
| --- | --- | --- |
| Running Go peer or HTTP stream, on a seat or on another shard's bridge | No `reset`. Nothing until the new head had passed the old, and then a splice or more silence. | `reset` to #3, and every new message. |
| Resumed, ahead of the head | A `reset` to the head, #5, which kept two lost messages and skipped two new ones. | `reset` to #3, and every new message. |
| Resumed, level or overtaken | No `reset`, and five messages skipped. | `reset` to #3, and every new message. |
| A query through a bridge that kept running | Lost messages from its cache, for anyone. | The new chain. |

The TypeScript client was first measured with the bridges already mended. It skipped, hung, or ended with `diverged`.

## Options
| option | what decided it |
| --- | --- |
| Evidence stalls the shard until it is forced | Evidence comes after the first new message is saved, and a force does not help a cursor that is overtaken by then. A peer's would also need proof. |
| A hash in the cursor | It says that the chains differ, but not where. Every reader would start from #1. |
| The message's time in the cursor | Chosen. Lost messages are older than those that replace them, so it also gives the fork. It trusts that the clocks did not go back. |
| One time for a whole event id | Another home's messages can carry it past the rollback before the `reset` is sent. |
| Every peer reads after each failover, as the TypeScript client does | A crowd of quorum reads just when a bridge has died. Not built. |
| The bridge compares a joining peer's head with its feed | Chosen. It costs 9 bytes a channel, and no read unless they differ. |
| Emptying the cache on a feed's evidence | A bridge can hold pages of a channel that it does not follow. |
| Keying pages by the link over which a seat located them | Chosen. A seat that has not restarted has lost nothing. The price is a cold cache for a home whose feed moves to another bridge, and a read that resumes from its cursor if that link ends. |
| Checking an ID against the message with its `seq` | Another channel's ID of the same home looks just like a lost one, so sound networks would give false resets. |
| An index of every stamp | Exact, but one more key for each message. |
| Gaps: the time around each change of term in which nothing was stamped | Chosen. A real ID is never in one, so there is no false alarm. It costs one write a term. |
| Only gaps over some length | A rollback can take 0.45 s, which is less than an election. So all are kept, and the shortest old one goes first. |
| Gaps inside `Progress` | Snapshots would carry them for free, but every apply would write up to 4 KB. They have their own key, and travel as a nameless mark. |
| Checking a cursor that has no time | After any election its `seq` may or may not have been reused. So clients refuse it. |
| An error for a query after a lost ID | The interface fixes that answer's statuses, and the range is right. The end line has the reset, as it has `expired_through`. |
| Refusing a relay's run from before the peer's last join | After every failover, the messages in flight would all be fetched from the bridges. |
| Joining again 5 s later, if the head is still a relay's from before the join | Chosen. It costs one frame, for quiet channels only. A replay is still delivered, but its `reset` no longer waits for the next message. |
| Telling a kept ID from one that a force undid by the gaps alone | A gap may have been dropped, or the clocks may have gone back, and then a lost ID would pass. |
| The stamp at which each force cut its epoch off, in `Progress` | Chosen. An ID up to it is kept, so another channel's gives no needless `reset`. It is 12 bytes a force, and only four are kept. |
| Telling senders | An acknowledged send has returned, so there is no call left to answer. Not built. |

## What failed
Seals on lost messages still verify. In the first version a peer that had just been reset was introduced to a relay that had not
yet heard, took the lost messages again, and was reset twice. A bridge now offers no relay whose head is in doubt, and a peer that
has started afresh takes nothing older from a neighbour.

The audit's `rollbacks` then found a window that was stale for up to a second after the hosts returned or a peer thawed. A subscription whose cursor the home
had just checked took lost messages from it, by number alone, and was reset a second time. It now holds the window against the home's answer first.

With the hosts back 0.45 to 0.75 s after their snapshots, that was not enough. The home renews its committed time only when it is a second
old, so its answer refuted nothing, and new subscriptions got the lost messages and then a reset. A span now says when the term has
stamped nothing, and the subscription then reads past the head as history.

The TypeScript client made cursors without a time itself. It took the time from the cursor's stored message, and there is none after a start at
`"now"`, a reset or an expiry, or with `keep: 0`. The time now has an entry of its own. The Go package did too, in the `ready` event of a
subscription after an ID that a force had undone.

A cursor that was ahead of the head trusted its time to give the fork. After clocks had gone back, that kept lost messages and skipped new ones.
The time now counts only if it is in a gap.

A gap first ended only with a batch whose stamp was later than the log's. A leader whose clocks are behind the log stamps its first batch with the
log's own time, so that batch's messages lay in the gap, and their IDs got a reset for good. A saved message now ends it too, and the group's
simulation checks every message against the gaps.

A stored TypeScript cursor with no time was first called `damaged`, which ended the subscriptions of sound older storages. It now goes on as it did.
The time's entry names its cursor, since an older build moves the cursor alone, and a stale time gave a reset to the start.

## The checks, as built

The seats take a loss for a power cut if every record of it has gone too:

- Whole hosts go back to snapshots, witnesses included: all three, or two while the third has heard nothing since the snapshots.
- Data folders go back to copies that are newer than every record, so by a few seconds at most.
- All three hosts lose their witnesses and the epoch's data, and start with a map from before the epoch's first `network check`.
- A virtual machine is resumed with old memory.

The shard then goes on in the same epoch, and uses the lost messages' numbers again. Those who had them notice:

| who | compares | then |
| --- | --- | --- |
| A bridge that kept running | Its feed's head and chain hash with the home's, whenever a seat begins to feed it | It starts the channel afresh, and has its subscribers do so within a second. |
| Any bridge | The head and hash with which a peer joins, with its feed once a quorum has confirmed that | It has that peer alone start afresh. |
| A Go peer | Each run from its bridge with its own chain hash | It starts afresh, and takes nothing older from a relay. Nor does it take from one what is from over 5 s before it last joined. If a relay gives it a head from within those 5 s, it shows the bridge that too. |
| A Go or HTTP subscription | The live window with the home's last answer: the head's ID, and the time up to which the channel was complete | It takes nothing from the window, and has its peer start afresh. If the home has stamped nothing since its election, it reads on as history. |
| The home | Each read's cursor with the message at that `seq`, by epoch and time | The answer is a reset. A client refuses a cursor without its time. |
| The home | The ID that a read starts after, or a cursor among removed messages, with its gaps | The same. |

A **gap** is the time from the last stamp before a change of term to the first after it. No message that a shard has was stamped in
one. Hosts that return begin a term, so all that they lost was. An ID of this home with a time in a gap is therefore lost, whichever
channel it is of. A shard keeps its newest 128 gaps, and the longest 128 of the rest.

A subscription that starts afresh has the home check its cursor. So a running one gets the same as one that resumes from a cursor, a
`Last-Event-ID` or a lost message's ID: a `reset` to the last message that is left of what it had, and then every new one. That holds whether the new
head is behind the cursor, level with it or past it. A query after a lost message's ID has that `reset` in its answer.
One that is under way ends with an error, starts over, or is answered wholly from before the rollback.
A bridge shares a cached page only among reads that one running seat has located, so later queries get no lost message.

Nothing stalls, and a peer's word moves only that peer. The bridges log each kind of sign once a minute for each shard, and count it in
`shardline_rollback_signs_total`:

| `by` | log level | meaning |
| --- | --- | --- |
| `feed` | Error | The home lacks what it fed this bridge. That is proof. It needs a bridge that kept running and followed a channel that lost messages. |
| `peer` | Warning | A cursor of the present epoch was off the chain. A peer can make one up. |

These get less, unless the operator forces the shard before it saves again:

| who | gets |
| --- | --- |
| A cursor whose time is in no gap: the hosts' clocks or memory went back too, or the gap is no longer kept | A `reset` to the channel's start, since nothing says where the chain forked. |
| A TypeScript storage from a build that stored no times, until its next read or message, if the cursor's own message is not kept | While the cursor is beyond the head, a `reset` to the start. Later it skips the new messages up to its `seq`, or ends with `diverged` if it has its chain hash. |
| A cursor among messages that retention has since removed | A `reset` to the channel's start, and `expired`. If its time is in no gap, only `expired`. |
| A reader after an ID whose time is in no gap | A `reset` to the start until group time has reached the ID's. Later only the messages with greater IDs, which skips some if the clocks went back. |
| A reader after an ID of another home, or after a time | Every new message, and no `reset`: the place says nothing of what the reader holds. |
| A Go peer whose relay withheld the lost messages and replays them, if they are from the last 5 s before it joined its bridge | Those messages, and a `reset` within about 10 s of that join or of the replay. |
| A sender | Nothing, unless it subscribes, or queries after its message's ID. A lost message's key is free, so sending it again saves it anew. |
