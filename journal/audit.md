# The audit

**Problem.** The lab and `e2e` check what their authors thought of, with the product's own types. The audit had to judge
the product from a record alone, also when records come from several machines and when an operator has undone messages.

## What is the truth?

| Option | Why not, or why |
| --- | --- |
| The last full history of each channel | It is the product's word. It also fails under retention and after a restore. |
| A model that predicts `seq` from the sends | Concurrent senders leave the order open, so this needs a search. |
| The union of all that anyone saw (chosen) | Every ack, event and answer is held against it, the last read too. Two stories for one `seq` show at once. Each epoch is laid over the log that it grew from. |

## How to make faults

TCP proxies cannot tell which bridge dialled, and do nothing for disks or clocks. In-process bridges cannot be killed or
frozen. So `audit bridge` runs the product's bridge in a process of its own with an injected dialler, listener, clock and
file system. The file system holds unsynced writes in memory, which makes SIGKILL a power cut.

## Can it fail?

Besides the doctored records in `check_test.go`, three broken products were tried:

| Change to the product | Scenario | Result |
| --- | --- | --- |
| The log is not synced | `quick` | `survives`, `one-message`, `history`, `exactly-once` and three more |
| A read skips the quorum's confirmation | `freezes` | `history` 10 times, `heads` 6 times |
| One send key in seven is forgotten | `quick` | `one-message` 26 times |

The [index](README.md#testing) lists the entries on what the audit excuses, and on what it found.
