# Sifting: prove before deleting

## The problem

Release 0.8.4 deleted a copy on the word of its heads, or because a force had not named its bridge. Seven entries in `bugs/` came from that. A head's hash says nothing about a log, about staged records, or about whether the holder can still read what lies before it.
Each earlier fix had added a guess about which copies matter, and had only two outcomes: keep the whole copy, which blocks healing and fills disks, or delete it.

## The design

Every deletion of an idle copy now waits for one procedure, which [the manual](../docs/recovery.md#sifting) describes. It has a third outcome: keep only the posts that the holders lack. So it need not guess, and a wrong "lacks" costs a few bytes and no post.

| part | job |
| --- | --- |
| `home/stranded` | The files, the sieve that pages the questions, and a holder's answer |
| `store.IdleCopy`, `store.IdleFolders` | Read the posts of a database's copy, and of folders |
| `group.Sifter`, `panel`, `folderSifting` | When to sift, and the links to the holders |

## Choices

**Ask about each record, or compare heads.** On four cores that three bridges shared, on a machine with a load of about 50, a copy of 200,000 posts of 1 KB in 200 channels took:

| question | three runs |
| --- | --- |
| Each record, of three holders | 3.8, 3.1 and 3.2 s |
| The heads, of a survivor that has just read its tables | 4.0, 4.5 and 3.5 ms |

The whole force of that shard took 6.2 s, so asking about each record would have added about half to the outage. Heads are therefore used there, and only there: they are what [lost the rotten record](bugs/shedding-deletes-last-sound-copy.md).

**Read folders raw first, and put them together only when needed.** The hand-in assembled every folder in a scratch database, which needs twice its size in free disk. Shedding happens exactly when that is missing. So sifting reads file by file, which finds every post, and keeps the logged ones as doubtful.
Assembly only promotes those, and runs only for a forced shard that has some. The raw reading also sees writes that a later one had replaced, so an old discarded copy can strand posts again. The operator gives those up once.

**Ask the other bridges for their marks afterwards.** A logged post is not due if any bridge knows that its entry was replaced. Asking all bridges takes 2 s if one is silent, which it usually is in a force. So a due post from a log is stored with its entry's place, and is made doubtful later, even when its copy has gone.

**Store the record as it was.** The first version stored it under its first ID. A post that is stranded twice would then lose its middle ID, with which a retry may have been acknowledged.

**Remember nothing about what has been sifted.** A note would have to outlast rollbacks of the disk and of the holders. The price is that each start reads the copies that stay, and has the holders read as much.

**The questions ride on `Vouch`.** A bridge of 0.8.4 takes a first packet of an unknown kind for a partner's new Raft link, and closes the real one. It answers an unknown field of `Vouch` with a verdict, which the asker recognises as no answer.
In a run with the released 0.8.4, two upgraded bridges with copies from before a force stayed unsifted beside old holders, and `network check` said so. After the holders' upgrade, `network recover` saved their post.

**Plain files, not the database.** Stranded posts must outlast the database being set aside. The checksums begin with the file's random name, so that after damage no user's text passes for an entry.

## Wrong guesses

- Stranded posts were at first refused on a disk below the second mark. The disk was low because of the folder, which could not be shed before its posts were kept, so the bridge waited for ever. They may now use the disk down to the refill's reserve.
- Blanked records were at first skipped in every copy. A live post with a zero salt and no payload looks the same, so they are skipped only in folders, where a purge can have made them.
- A damaged copy was set aside without its applied log, on the reasoning that the records have the same posts. That is false for the very records that have rotted.

## What it does not cover

- A running seat is not idle, so it does not sift first. It [keeps the posts of replaced entries](bugs/raft-overwrites-logged-post.md) without asking, and asks afterwards.
- Backups and following backups do not copy `stranded/`.
- A folder with a post of the present epoch that the holders lack is never shed, since the operator may want to force from it.
