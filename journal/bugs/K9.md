# Wrong clocks expired messages early, and two that are wrong alike give messages wrong times

**State:** fixed while most bridges' clocks are right. The rest is a limit.

It was known from [the work on clocks](../wrong-clocks.md), and a model-run tester of the core showed both halves.

**Early expiry is [fixed](core-posts-after-sleep-expire-early.md),** also [across a change of leader](clocks-new-leader-expires-early.md), for whatever the clocks do while retention is on. Turning it on has only the clocks and the stamps to go by.
The price is lateness: by the length of a sleep, an outage or a step, for the messages from before it.

**Also fixed:** [two clocks that are briefly ahead at a start](core-K9-two-fast-clocks-at-start.md), and [a sleep that the kernel counts](clocks-sleep-is-not-counted.md).

**Fixed on four or more bridges:** seats' clocks that stay wrong alike. Before they move a shard's time by a step, its leader [takes the median of all bridges' clocks](../wrong-clocks.md#asking-the-other-bridges).
A fourth bridge overrules two that are ahead, and six bridges overrule all three.

**The limit.** On three bridges there is nobody to ask, and on more the same holds if most of those that answer are wrong alike. In each row the bridges see exactly the same in both cases, and the right answers differ.

| they see | one case | the other | they choose |
| --- | --- | --- | --- |
| At a start, two clocks are 12 hours past the log and one is not, for over 30 s | Two are ahead | One has missed an outage | The two. Waiting for ever would let one wrong clock stop a shard. |
| At a start, all three are 12 hours past the log | All are ahead | An outage | The clocks. |
| All three step forward while the shard runs | A wrong time server | Paused virtual machines, or a time server that has been mended | The old time for 10 s for grants, and for a further thousandth of the step for posts. |

A stamp that is ahead cannot be taken back: IDs must ascend, and no message may come before a time that a reader was told is complete. So messages' times stay ahead for twice the error, and queries by time go by them.

Tests: `TestTwoClocksThatStayAheadAfterAStartLeaveNoTimeAhead`, and the rest of `test/sim/groupsim/outsideclocks_test.go`.
