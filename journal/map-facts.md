# The map as facts that merge

## The problem

The map was one signed document with a [lineage](map-forks.md). `add` and `force` must work with most bridges down, so two copies of the operator's folder could fork it ([K14](bugs/K14.md)).
A fork refused every change until somebody ran `reconcile`, and an interrupted command left a pending change that did the same. About a dozen entries in `bugs/` came from that code.
Healing makes it worse: seats now move without the offline key, so a document that restates every seat at each change is always out of date. And every peer downloaded the whole map for any change.

## What merges, and how

| option | what decided it |
| --- | --- |
| For each subject, the highest serial wins, and serials follow the clock | This was the plan, and it is kept for most subjects. It is not safe for three. A folder that still has a retention of 1 h raises it to 24 h, which needs no `--yes`, and so overrides "for ever". A folder whose clock is a day ahead outranks the dropping of an issuer. And a side that has forced twice silently beats one that has forced once. |
| Dropping an issuer is final, like retiring a bridge | It does nothing for retention or forces, and operators could add a key again before. |
| Every fact lists those that it replaces, and facts that cross all stay | Chosen for those three subjects, where the safest value then counts. Rival forces need no rule of their own: they are two facts on one epoch. For seats the lists would grow with every move. |
| Keep a list of every change, and replay it | The map would grow for ever. |

The property test has four folders with wrong clocks act and meet at random. It judges each map against a record of who knew what when they acted, and merges all the maps in shuffled orders.

## What a phone pays

| option | what decided it |
| --- | --- |
| Check each bridge's fact on first use | Every reader of the map becomes asynchronous, and an unchecked fact must still not replace a checked one. Not built. |
| One signature for each command's batch of facts | After a year of single changes that is one for each fact again, and folding the batches together makes every peer download all of them. Not built. |
| Each fact is signed, and each command also signs the hash of all that it holds | Chosen. A whole map or any news costs one check, unless two changes have crossed since the last command. A stored map costs none, since a digest shows damage. |

A peer tells its version and a digest, and gets the facts that are newer. Buckets of digests, as for bans, would find a crossing change in one step, but would lengthen every `Hello` for a rare case. That case costs a whole map instead.

For 192 bridges and 128 shards:

| | one document | facts |
| --- | --- | --- |
| The whole map | 36.6 KB | 60.0 KB |
| Reading it in Go, in three turns of `BenchmarkAPeersFirstMap` | 0.47 to 0.60 ms | 1.08 to 1.12 ms |
| What a peer gets when one address changes | 36.6 KB | under 600 bytes |

So a peer's first start costs more, and every change far less.

## Old maps

A command that converts the map needs the offline key, and a conversion from an old folder would have to lose to a later map of the old format. So the old document stays, as one fact that speaks on every subject.
That needs no step from the operator, and no peer downloads the map again. It costs the old document's bytes for good, and about 200 lines that still understand lineages.

## What stayed

Commands still reserve the bridges and need a majority. Merging makes any two changes safe together, but of two `replace` commands for one bridge both would report success, and a change that one bridge has taken can be lost with that disk.

## Wrong guesses

- A guarded fact was first named by its signature. The property test found two folders that signed the same retention under the same serial, which gives the same signature. Replacing the one then replaced the other unseen. IDs are now random.
- News was first only the facts above the peer's version. A peer that had missed an older, crossing fact could then be told of a seat on a bridge that it did not know, by a bridge that refuses its link and reads no answer. News now includes what it relies on.
- The first plan for rival forces kept the later one's epoch, halted. The other side's data has the same epoch's number, and could have passed for a spare copy. The shard now waits in the next epoch, which no order can begin.

## How many bridges a command needs

- All commands but `add` and `force` need answers from over half of the seated bridges, and from two whose seats have
  not been vacated. That keeps one lost disk from undoing a change. If too few then take the change, the command fails,
  and `network publish` finishes it. Any one bridge with read-only notes is left out of that count, so beside a dead
  bridge a command can fail although its change takes effect.
- Only `add` keeps its change in the folder when no bridge answers, so that you can start bridges with that map.
