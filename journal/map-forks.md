# Forks of the map

[Facts that merge](map-facts.md) have since replaced lineages, forks and `reconcile`. The reservations and the paced handout remain.

## The problem
A map named no parent, and every node took the highest version. At 356f9af, on real processes:

- Three failed `network set` in one copy of the operator's folder, then `publish`, undid another copy's replacement and trusted the retired key again.
- Two copies that replaced one dead bridge at once split the bridges in 12 of 24 races. In 6 the shard stopped, and no command mended it.
- A restore from a folder three versions old signed a version below the peers', and locked them out.

## Options
| option | what decided it |
| --- | --- |
| Keep the map in a shard's log | The map is what mends a shard that has no quorum. |
| Paxos among the bridges, with promises on disk | It stops every fork that a majority takes part in. But `add` and `force` must work with two of three bridges dead, so forks remain, and so does the code that ends them. Not built. |
| Reservations in the bridges' memory, which last as long as the operator's link | Chosen. It stops the races with no stored state. A command that dies after reaching a minority can still fork, which `reconcile` ends. |
| A parent's hash alone | A bridge that was down for two changes could not check the third. So a map names its last 32 ancestors, in about 600 bytes. Beyond those the version counts, unless a retired key would return. |
| The higher side of a fork wins by itself | That is the first fault again. Only the operator knows which change was meant. |
| Peers refuse a map that is not made from theirs | That is the lock-out again. They take it, and show the bridge the one that it displaced. |
| Order maps by a signing time, and keep small versions | Seats compare versions with those on their disks, and a restored disk can know a later one than the folder. So the version itself jumps to the Unix time, at a force or when no majority has vouched for the parent. |
| `reconcile` keeps one side whole | It could unseat the holders with which a shard has been saving. Each shard is taken from the side where it has a leader. |

## What failed
A force first trusted a majority too. Hosts that are rebuilt from an old folder and started before the force all agree on the old map.

The displaced map was first sent at once. After a restore the bridges refuse links until they have a quorum, and read nothing from those, so the
operator never heard of it. A peer now sends it again when it is welcomed.

## Handing a map out

A full bridge of the largest network queued 466 MB of maps at once, under its lock. Telling peers the version and letting them ask would add a field
to every beat and a request to both clients, and the bridge would still have to pace its answers. So it only paces: 16 MiB a second, to primaries, with
the peers whose seats or epochs have changed first. A standby that is promoted says which version it has. The last of 5,200 primaries has it after 15 s, on the
roster's own clock.
