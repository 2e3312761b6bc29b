# The check of 0.11.2

A model-run tester who had written none of the code recorded what Go, TypeScript and HTTP clients sent and got back while real bridges, gateways and
clients failed, and checked each record against [the promises](../docs/promises.md). The commit was **9d0c070a**. The last record is of be6671bc.

- **One loss was found,** by a script and not by a record: a third restore lost a recovered post. be6671bc fixes it.
- No record showed a saved message that was repeated, out of order, or lost beyond what a force or a rollback may lose.
- **The time limits were missed in every record, even the calm one, so this check does not confirm them.** All ran on four shared cores, most beside
  each other and a full CI of higher priority, at load averages of 50 to 290 on 32 cores.

## The records

The counts of faults include the clients' own. "Behind" means that clients, nearly all in TypeScript, still had posts, writes or events to work off at the end.
Whether those would have arrived is unknown, so such a record cannot confirm that stored posts outlast a kill.

| seed | faults | their number | messages | deliveries over 5 s | other results |
| --- | --- | --- | --- | --- | --- |
| 9101 | None | 0 | 1,716 | 479 of 14,070 | Refusals and slow reads |
| 9102 | Two forces with recoveries, and 7 erasures, under a retention of 40 s | 22 | 15,144 | 1,039 of 20,585 | Starved and behind. Reads failed, and 2 sends took 13.1 s. |
| 9104 | A force, a restore, a recovery and 4 erasures, under one of 30 s | 6 | 5,800 | None | Behind. Refusals and slow reads. 58 messages had a first ID. |
| 9103 | Two rollbacks, with gateways | 7 | 4,165 | 1,109 of 3,553 | Starved to its end, so its final state proves nothing. 2 sends took 13.2 s. |
| 9106 | Four rollbacks, with gateways, and half the load | 7 | 3,175 | 25 of 7,698 | 24 refusals. All else held. |
| 9105 | Lapses, revocations, an erasure and servers' faults, with gateways | 17 | 4,472 | 994 of 22,495 | Starved and behind. Reads failed, and one Go peer reported `denied` late. |
| 9108 | Lapsed, narrowed and renewed grants and an erasure, with gateways | 11 | 3,456 | 321 of 28,130 | Behind. Two reads failed, and two online counts ended too low. |
| 9107 | One at a time, with gateways: drains, a pause, cuts and resets. It ran alone. | 20 | 8,063 | **2,137 of 76,295** | No refusal, no failed read, and nothing left behind. |
| 9109, at be6671bc | A force, a restore, two recoveries and 3 erasures, under a retention of 30 s | 5 | 5,283 | 176 of 25,624 | One slow read, and 11 signals that lasted too long. 240 messages had a first ID. |

In 9107, every missed limit had a TypeScript client at one end, and the slowest delivery took 25 s. Between Go and HTTP clients none was missed.
[The last check](the-last-check.md) saw the same pattern. Busy cores may explain it, but that was not shown.

The checker also flagged these as wrong answers:

- 14 heads in 9102. None was below what had been acknowledged. The record lacks 25 messages, which probably expired unread, so the checker cannot confirm those heads.
- Followers of state that lacked a last change, in 9102, 9103, 9105 and 9108. In 9102 and 9105, the last writes to the three channels that were looked at came after the followers had stopped.
  The other followers were TypeScript clients that were behind.
- One cursor in 9108. Its channel was denied at once, and the harness recorded no cursor as zero. The `denied` event had the right one.

## The promises

The counts are of all nine records.

| promise | what checked it | result |
| --- | --- | --- |
| 1. Durable | 49,593 acknowledgments, and the final histories. No bridge lost its disk outside a restore or a rollback, and no power was cut. | Held, as far as checked |
| 2. An outcome | 53,436 sends timed | 4 took up to 13.2 s, on starved cores |
| 3. Retries | 48,471 checks of keys | Held |
| 4. A sender's order | 16,900 checks, and 31 across restarts | Held |
| 5. Refusals | 39,667 checks of their hints, and no refused send was saved. There was no flood. | Partly checked |
| 6. Once, in order | 1,135,565 deliveries | Held, up to where each reader had come |
| 7. A definite start | 8,800 starts | Held |
| 8. Within 5 s | 212,545 deliveries, far below target load | **Missed,** as above |
| 9. Cursors | 9,072 resumptions | Held |
| 10. Relays | All 45,241 checked messages had been sent. No relay lied. | Partly checked |
| 11. No silent gap | 2,215 resets, 4,708 expiries and 1,801 gaps. No disk was damaged. | Held |
| 12. Complete queries | 13,083 answers | Held |
| 13. Whole answers | 10,806 checks of end markers, and 7,012 reads timed | The markers held. **Reads were late,** and some failed on starved cores. |
| 14. Clocks | Nothing | Not checked |
| 15. Grants | 1,379 checks that nothing passes without a grant | Held, but for the late `denied` |
| 16. Deletions | 52,689 checks of payloads. The disks were not searched. | Held for readers |
| 17. Tails | 347,438 events. No tail of state. | Held |
| 18. Maintenance | Drains of servers, and 1,449 checks of what backups had. No move, replacement or following backup. | Partly checked |
| 19. Healing | Nothing | Not checked |
| 20. Watching | 172,760 heads | Exact where the record can tell. Some were late. |
| 21. State | 44,259 checks of reads, and the scripts below. The disks were not searched. | Reads held. Some followers were late. |
| 22. Signals | 39,297 came once and in order | Held |
| 23. As a user | 9,228 of a backend's posts. Nothing checked `except`. | Partly checked |
| 24. Presence | 130 final counts. No vanishing was timed. | 4 were too low or too high, on starved cores |
| 25. Import | Only exports | No import was checked |
| 26. Phones | Only the Go outbox | The mobile client was not checked |
| 27. Coming back | Nothing | Not checked |

## The last fixes

**[A recovered post's state](bugs/operator-recovered-post-loses-its-state.md) held.** Its own script passes. Another gave 193 entries different courses of replacing, clearing, repeating, deleting
and erasing, under both of their posts' IDs. All were right after two restores, a third from the second's backup, and a force.
After the second restore, another device's repeat of a write ends as `superseded`, even if that value is still the entry's. It overwrites nothing.

**A third restore from the first backup lost all 161 posts that should have been there.** The seats had each post under an expired ID and under a new one, and the files of stranded posts kept the expired one.
A script with one post showed it twice at 9d0c070a, and once each before that fix and in 0.11.1. It passes if nothing expires. Both scripts pass at be6671bc.
By reading only, two narrow cases may remain:

- An expired record still outranks a later copy that is only in an unapplied log.
- A later copy that is added while `DropHeld` asks about the expired one is dropped with it.

## The checker

It is an earlier tester's. The calm record had a place for 60 of its 107 planted faults, and 59 were caught. The other had spoilt only one of a message's three final reads, and was caught when it spoilt all three.

No record had more than five bridges, long round trips, browsers or mixed releases. The scripts and records are not in the repository.
