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
| A `reset` for `AfterID` | Another channel's ID of the same home looks just like a lost one, so sound networks would give false resets. The HTTP API got `seen` instead. |

## What failed
Seals on lost messages still verify. In the first version a peer that had just been reset was introduced to a relay that had not
yet heard, took the lost messages again, and was reset twice. A bridge now offers no relay whose head is in doubt, and a peer that
has started afresh takes nothing older from a neighbour.

The audit's `rollbacks` then found a window that was stale for up to a second after the hosts returned or a peer thawed. A subscription whose cursor the home
had just checked took lost messages from it, by number alone, and was reset a second time. It now holds the window against the home's answer first.
