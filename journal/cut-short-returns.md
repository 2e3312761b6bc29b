# Which deliveries of a returning crowd are late

**Problem.** On real machines, `commonhall` counted 22,000 to 32,000 late deliveries and heads, by 11 to 18 s. Yet those who stayed waited about 3 s, and the crowd caught up inside its targets.
Our guess was that the posts of returning phones could not pass the door. It was wrong: in two such runs, no post was saved later than 4.1 s.

## What the records showed

We matched the late deliveries that three runs had listed with their traces. A machine lists only 500 entries, so this is a part of them.

| the reader | first run | second | third |
| --- | --- | --- | --- |
| Had been taken away again, 5 to 20 s after it returned in a crowd | 6,023, at 140 peers | 5,025, at 146 | 5,028, at 103 |
| Any other, nearly always of a post that a returning peer had queued | 776 | 508 | 2,169 |

The second row is real lateness, by up to 1.6 s. [The senders' port](senders-port.md) is about that.

The first was the check's. It excuses a returning peer until that has been subscribed and has caught up, and reports that time as its catch-up. The trace also takes 1% of the phones away each second.
A phone that was still at the door then had no time of subscription, and so counted as connected since its return. One that came back at 140 s, left at 149 s and had everything at 150 s was late. Its neighbour, let in at 157 s, was on time.

A later run showed the same mistake for heads, which are judged as they arrive. A head that came a moment before the answer to the phone's subscriptions was late, and one that came a moment after was not. That fitted about 16,000 of the run's 41,776.

## Options

| option | verdict |
| --- | --- |
| Leave the check, and let all 25,000 peers in within 5 s | That is 930 a second at each bridge, against 200 to 450 measured. At an estimated 1.2 ms and 20 packets of 50 µs each, it takes two cores, on hosts with under one to spare. No target asks for it. |
| Spare a crowd from the trace's reconnections | Real phones do drop again, and the load would be lighter. |
| **Count a peer as away until its subscriptions are answered, also if it leaves first** | Taken. |

## What keeps it strict

- The second absence comes only from the trace, so the product cannot earn the excuse.
- It ends 30 s after the return, which is the target for the largest crowd.
- A return that was cut short is timed as a catch-up from its own start. Before, it was in no catch-up time at all. That time includes the second absence, so read a crowd's from `returns`.
- The report's `cut_short` counts what only this excuses, so both numbers can be published.

A model-run reviewer who had not written the first change found it as strict as the rule that it follows.
