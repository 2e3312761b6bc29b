# The last check of 0.11.0

A model-run tester who had written none of the code recorded what Go, TypeScript, HTTP and mobile clients sent and got
back, while real bridges and gateways failed. It then checked each record against [the promises](../docs/promises.md).
The records are of **6324d73c**, on new seeds. Two more are of c39a1ce6, which landed meanwhile.

No saved message was lost except to a force or a rollback, and none was repeated or out of order. **Two promises were broken:**

- **Promise 13.** A force can date a deletion before a `complete_until` that a reader has been given.
- **Promise 8.** Three of six records had deliveries that took over 5 s, the slowest 14.5 s. Each had a TypeScript client at one end.

## The records

Four networks ran at once on six cores, which other tests also used. The load average of the 32-core machine was 120 to 230.

| seed | faults | their number | messages | slowest judged delivery | result |
| --- | --- | --- | --- | --- | --- |
| 201 | One at a time, with gateways: kills, drains, pauses, cuts, old disks, moves | 31 | 10,276 | 9.2 s | **188 deliveries late** |
| 202 | Healing, a vacant seat and an empty disk, on five bridges | 26 | 6,296 | 14.5 s | **231 deliveries and 3 reads late** |
| 203 | Revocations, erasures and grants of 8 s, amid kills, with gateways | 35 | 4,637 | 3.2 s | Held |
| 204 | Overlapping and double ones, with gateways | 57 | 5,997 | 3.4 s | Held. Followers of state lagged by over 5 s in 17 of 402 samples, which are not sorted by the number of faults. |
| 205 | Five forces, two restores and erasures, under a prefix's retention | 26 | 7,942 | 6.2 s | **6 wrong `complete_until`, 16 deliveries late** |
| 206 | None | 0 | 1,062 | 0.5 s | Held |
| 211 to 213 | State over HTTP, with 12,379 writes: kills, pauses, cuts, 9 empty disks, 7 forces, an erasure, a rollback | 29 | | | Held |
| 208, 214 | The mobile package: all gateways cut off; then 59 killed phones amid servers' faults | 70 | 3,997 | | Held |
| 221, at c39a1ce6 | As 201, and an empty disk, on a quieter machine | | 8,042 | 3.5 s | Held |
| 222, at c39a1ce6 | State, with 4,114 writes and a force | 8 | | | Held |

The counts of faults include the clients' own. The forces of 205 lost 602 messages, all within what a force may lose.
Its checker also flagged two tails that got a post as deleted with no deletion. The post had expired and its user had been
erased, and a tail is meant to get it so.

## The promises

The counts leave out the two later records.

| promise | what checked it | result |
| --- | --- | --- |
| 1. Durable | 36,497 acknowledgments, against the final history | Held |
| 2. An outcome | 15,941 sends timed; no failed send is saved | Held |
| 3. Retries | 35,009 checks of keys, also across devices | Held |
| 4. A sender's order | 26,162 checks in Go and TypeScript, and 46 across restarts | Held |
| 5. Refusals | 258 refusals had a hint. There was no flood. | Partly checked |
| 6. Once, in order | 1,280,104 deliveries | Held |
| 7. A definite start | 10,846 starts | Held |
| 8. Within 5 s | 317,630 deliveries during at most one fault | **435 late** |
| 9. Cursors | 36,782 resumptions from cursors, IDs and event ids | Held |
| 10. Relays | Every delivered message had been sent. No relay lied. | Partly checked |
| 11. No silent gap | 1,050 resets, 691 expiries and 2,743 gaps | Held |
| 12. Complete queries | 27,532 answers | Held |
| 13. Whole answers | 21,575 end markers, 5,392 checks across forces, 24,606 reads timed | **6 wrong across a force, 3 late** |
| 15. Grants | About 2,000 checks of users without a grant, and 613 against false denials | Held |
| 16. Deletions | 158,576 later reads. The disks were searched for 7,249 removed texts and values. | Held. Gone when searched at 10 to 44 s. |
| 17. Tails | 553,524 events, 66 exports, and 20,818 entries that tails of state ended with | Held |
| 18. Maintenance | Drains, moves and two restores | Held |
| 19. Healing | Five times, with `--heal-after 10s` | Held, in up to 15 s |
| 20. Watching | 96,616 heads, and 77,373 changes timed | Held |
| 21. State | 150,956 entries read, 770 repeats, 24 followers and 1,051 counts over HTTP; 2,935 reads in TypeScript and 6,663 in Go | Held, but see seed 204 for the 5 s |
| 21. Pages | A read of 11 MB, held up across a rollback | It was cut short, as promised |
| 22. Signals | 1,542 signals came once and in order | Held |
| 24. Presence | 4,260 answers under faults; devices that were cut off or frozen; frozen servers | Held |
| 25. Import | Three exports of faulted networks, imported as a bridge was killed. 60,000 messages, with the command killed 9 times while a client polled. Old IDs after two moves and a force. | Held |
| 26. Phones | 3,997 posts through the outbox | Each was saved once, in order |
| Marks | Three hosts were rolled back beside a fourth | The shard stalled, and its reader was reset after the force |
| Cut-off gateways | All three were cut from the bridges | Phones posted again through bridges after 11.6 to 15.7 s |

The search of the disks found every current value, so it can see text there.

## The checkers

The main checker is an earlier tester's. This tester wrote a second one for the brief's promises, which shares no code with
it and agrees on seeds 201 to 204, 206 and 221. It also wrote those for state, the mobile package and the disks.

| checker | planted faults |
| --- | --- |
| The second one | 12 of 12 caught: a loss, a repeat and a misorder, in each client's deliveries and in history |
| State | 10 of 10 caught |
| The main one | 25 of 25 caught. The calm record had no place for its other 22. |

## What was found

Each repeats with a script of its own, and holds with its trigger left out.

| find | state |
| --- | --- |
| A cut-off leader logs a deletion that never commits. The other two give a later `complete_until`, and are lost. The force from the old leader saves the deletion under its time in the log, so a reader that polls by time never gets it. A post in its place is safe. | **Open.** It shows in 3 of 3 runs, and in 1 of 3 if the deletion is retried. It is [an earlier bug](bugs/record-force-breaks-complete-until.md), for deletions. The cause was not traced. |
| A tail of state got a post that had just expired without its edit, and was not told. | Fixed in dd6e7f70, and checked |
| A post was saved while its user was being erased. If another prefix had a retention, exports called it deleted. | Fixed in 8fa3cfbf, and checked |
| A backend took its entries from an export after a tail's `reset`, as the manual said. A second force then left it with a lost value. | The manual now says to tail from the start, as the records do. |
| A follower of state that holds a value from beyond its cursor gets no reset after an undetected rollback. | Open, and listed in the limits. The records now apply only whole batches. |

**The late deliveries are not explained.** All 435 were to or from a TypeScript client with `FileStorage`, and 375 came
behind a deletion in their channel. That fits [K31](bugs/K31.md), and the client's erasing of its own copy first.
To test that, seeds 201 and 202 were run again with those clients' files in memory. Seed 202 then held, but 201 still had
102 late deliveries, of up to 8.1 s. So the disk is not the whole cause. Seed 221 held on a quieter machine.

## Earlier runs

Before the last fixes there were seven more records of messages under faults, nine of state and four of phones. They gave the last four finds.

- Four of the seven missed time limits, by up to 24 s, on overloaded cores or in a stall of the shared disk. In that stall,
  three phones had not caught up when their run ended. One of the four was repeated with less load, and then held.
- Three alarms were faults of the tools, which were mended: a post after the final read, a denied channel's missing cursor
  recorded as zero, and a reset that was expected at a force's last message, which had got a new ID.

## What was not checked

- Promises 14 (wrong clocks) and 23 (posting as a user), floods, relays that lie, and following backups.
- Power cuts, fsyncs, and full or damaged disks. A kill keeps what was written.
- Upgrades from earlier releases, long round trips, browsers, Kotlin and real phones.
- Scale. No network had over five bridges or about 150 clients. So the rarer writes on bridges with over 2,000 phones never
  came on, and the changes to maps and dials met no crowd.
- A purge that needs longer than one turn, a force in the middle of an import, and rules that take 30 days.

The scripts and records are not in the repository.
