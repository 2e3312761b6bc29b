# A force that sends only what differs

> **Not in.** Thin spares belong to [the unreleased work](unreleased-work.md), and are not in the product. [A simpler form](kept-posts.md) was built and undone too.

## The problem

A model-run tester forced a shard from two seats whose copies were the same. It saved nothing for 21 s with 1.5 GB, and for 99 s with 3.2 GB. Three steps each took time in proportion to the shard:

1. The survivor read its copy twice, once for the checksums and once for the chains.
2. The other seat wrote all of its copy to a spare.
3. That seat discarded its copy, and was sent it again.

Making those steps faster could not reach 10 s at any size, so each had to go.

## What a seat keeps

None of the other options here was built.

| option | |
| --- | --- |
| Keep the copy as it is if it is a prefix of the survivor's | A follower has often applied an entry that the survivor has only logged, and the force gives that entry new IDs. After a restore, the other seats are far ahead. So a fork is the usual case. |
| Keep whole periods that are equal | The newest period can be the whole shard, as it was in that test. |
| Stay in the old epoch, fetch the difference beside the copy, and switch in one batch | It needs no spare. But a seat would enter an epoch with a log, which the roll call's argument does not cover, and the difference would have to fit a batch. |
| Keep all up to one stamp, as staged records | Chosen. |

Stamps ascend through a shard's log, so two copies of one history agree up to the earlier one's stamp, and one hash of the heads at that stamp proves it. The seat then looks exactly like one whose
refill was cut short. Reads, mending and the simulator's core all knew that state already, so the roll call did not change.

Three cases needed more:

- A deletion that only this seat has has erased a shared message. The seat is sent that channel again from that message, so that all seats show the same.
- The survivor's history can change after it has answered, since it may give up damage or have its disk replaced. So the seat stores the hash, and asks the sender of each transfer again.
- A seat that has swept one more expired record than the sender would be sent that channel whole. So after a force the sender sweeps first.

State logs are not kept. Each seat trims them at its own time, and may have erased a value because of a write that the force has lost.

## The spare

| option | |
| --- | --- |
| Hard links to the tables | Pebble takes back only tables that it has not numbered, and the send keys would still have to be copied. A damaged table would also pass into the spare unnoticed. |
| No spare where the copies are close | The few messages that differ may be acknowledged ones, which is what a spare is for. |
| A thin spare with only what is dropped | Chosen. |

The price is that the thin spare depends on the kept records. Everything that drops staged records now fails while it exists, and the seat answers that by taking the spare back and writing a whole one. A recovery from
a damaged folder gathers from both. No purge reaches the kept records, so a refill that stands still for 30 s also leads to a whole spare.

The first version lacked one thing. When a channel was sent again because of a lost deletion, the message got its text back in the database, and kept it when the spare was taken back. The property test
missed that, since it ran an audit before it compared, and the audit erased the text again. The test of power cuts found it. The spare now has those erased records too, and the property test runs no audit there.

## The survivor's check

The check exists because the other seats were about to discard their copies. For records that another seat keeps, that reason is gone, and ordinary mending repairs them once the shard runs. But the check also finds damage at a
moment when the operator is present and can choose. So the survivor still reads for 2 s, which covers all of a small shard. After that it reads only the rest of its log, its deletions and their messages, and the records that no other seat keeps.
Any damage that it meets leads to the whole check.

What this costs: if both copies are damaged in the same old place, the shard now starts, and those messages give errors until it is forced again. Before, the force itself waited for the operator.

## Results

Three bridges shared two or three cores of a busy machine.

| shard | 0.8.0 | now |
| --- | --- | --- |
| The tester's, with 1.5 GB: from the command's end to the first post, one run each | 17.1 s, after 3,000 MB had been sent | 0.1 s, after 17 MB |
| A year old, with 3.3 GB: from the command's start to the first post, two runs | Not run | 2.4 and 2.4 s |

Of those 2.4 s, 2 are the survivor's reading. The three changes were not timed apart, since any one of the old steps leaves the time in proportion to the shard.
With bridges of 0.8.0 beside new ones, forces from either release sent whole copies, and ended well.

## What still grows with the shard

- A force from a restored backup, or with `--empty`, reads all of the survivor's copy.
- If no other seat has a copy, nothing commits until one has been sent the whole shard.
- A copy that was ever mended, or came from a spare, keeps nothing.
- The hash, the thin spare and the marks each take one pass over the channels, and beginning an epoch takes one over the deletions.
