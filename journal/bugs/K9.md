# Wrong clocks expired messages early, and two that are ahead at a start leave messages' times ahead

**State:** partly fixed

It was known from [the work on clocks](../wrong-clocks.md), and a model-run tester of the core showed both halves.

**Early expiry is [fixed](core-posts-after-sleep-expire-early.md),** for whatever the clocks do while retention is on. Turning it on has only the clocks and the stamps to go by.

**Times that stay ahead are open.** The bridges restart, two of them 12 hours ahead, and those are put right. Posts are stamped ahead for a day, and a query by time lacks them.
The seats see exactly the same after an outage of 12 hours from which one host returns with its old time, as a host without a battery does. That is one wrong clock, which must disturb nothing, so the shard has to stamp by the other two at once.
From then on IDs must ascend, and no message may come before a time that a reader was told is complete. The tester suggested waiting while the third clock disagrees. That stamps posts wrongly, or stalls them, under the single fault, and only helps if the two are put right within the wait. It was not built.

The same holds for a step while the shard runs: three hosts that have slept look like a time server that is wrong. For 10 s grants are judged by the old time, and posts have it for a further thousandth of the step.
A clock that counts a host's sleep (`CLOCK_BOOTTIME`) could tell the two apart on a laptop, though not in a paused virtual machine. It was not tried.

`TestTwoClocksThatAreAheadAtAStartLeaveNoTimeAhead` shows it, and is expected to fail.
