# Resetting readers whose history no bridge has heard

**The problem.** Hosts go back to snapshots unnoticed, and save a second history. Later they are put back to copies of the first, notes included, and forced.
No disk then tells of the second history. Its readers were reset to the copy's end, and kept wrong messages ([the bug](bugs/watches-K8-restore-after-rollback-resets-too-little.md)).
The entry called that a limit. An independent reader, a model, pointed out that a reset to the start is right in every world. The question is who can be spared that replay.

**The rule.** A force records the first place that nothing vouches for, and readers from there on go back to the start (`firstUnheard` in `replica/fork.go`). Two things vouch for a place past the copy's end.

1. The survivor's process was cleared before that end was written, and has run since with no jump of its clock. Its disk has not been put back, and a rollback of the other seats would have needed its answer. Nobody goes to the start. This is the ordinary force.
2. Otherwise, take the latest time that the copy or any answering bridge has of the shard, and add 2 s. A second history begins with a cold start, which waits that long. Places before then are of a history that somebody has heard, and its gaps say where it forked.

| option | why not |
| --- | --- |
| Everybody past the end goes to the start | Every force in which the survivor is a moment behind would replay all history to the readers of busy channels. |
| Only the second proof | The survivor may have been cut off for a minute before the other two died. With three bridges nobody else has heard that minute. |
| Only the first proof | Every restore of a backup would replay all history, though the bridges have heard all that followed it. |
| The second proof without the 2 s | A bridge stores its time about a second late. After a power cut, the readers of that last second would go to the start. |
| Trust any survivor that is cleared | Hosts that are put back without `--hold` clear each other. So the seat must have been cleared before its log's end. |

None of these was measured. They were weighed by the cases above.

**What it costs.** These readers now replay their channels, where a reset to the copy's end would have been right:

- All bridges that had heard the reader's last message are lost or rolled back, the survivor has restarted, and that message is over 2 s newer than anything that is left. A network of three whose hosts all go back to snapshots, and are held and forced, is such a case. No bridge can tell it from the bug's.
- The survivor has restarted, and the reader resumes after another shard's ID that is over 2 s newer than this shard's last entry. An idle shard's time stands still, so this also strikes a quiet shard.

An epoch's end takes 10 more bytes. The field is part of store format 11, which was not yet released.

**What is still wrong.** The rule is not always right, and the bug stays open for two cases.

- The 2 s assume that the hosts' clocks did not go back with their disks. If they did, the unheard history can have times that the second proof vouches for.
- Hosts that are put back and go on, without a force or before one, leave the unheard history in an ordinary gap. Its readers go back only to the start of that gap.

Resetting to the start would be right in both. The first needs the option "Only the first proof", and the second needs that reset after every unnoticed rollback. Neither was built.

**Tests that it changed.** With the 2 s set to nothing, seven older end-to-end tests, one of the group and three of the TypeScript client failed. They expected an exact reset of a reader whose last post no bridge need have heard, and would have failed on a slow machine.
They now wait until the bridges have heard that post, and assert what they did before. One of them waited for that already.
