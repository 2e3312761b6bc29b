# The journal

Each entry is one design decision: the problem, the options with their numbers, the choice, and what failed. An entry describes the code of
its day, so later ones can overrule it. [The manual](../README.md#documentation) describes the present. [Bugs](bugs/README.md) have entries of their own.

## Saving and storage

| entry | decision |
| --- | --- |
| [Ordering](ordering.md) | How a channel is ordered and saved |
| [Election timers](election-timers.md) | When a leader counts as lost |
| [Recovery](recovery.md) | How a seat with an old or empty disk returns |
| [Rollbacks](rollbacks.md) | How readers notice a loss that the seats miss |
| [Refills](refills.md) | Refills that survive damage and leave room for live traffic |
| [Purge](purge.md) | Getting deleted text off the disks |
| [Wrong clocks](wrong-clocks.md) | Group time when all the clocks are wrong |

## Overload

| entry | decision |
| --- | --- |
| [One queue](one-queue.md) | The present design for sends |
| [Surges](surges.md) | One budget for all channels, against feedback from peers' lag |
| [Overload](overload.md), [a fault in overload](fault-in-overload.md), [capped disks](capped-disks.md) | The designs that it replaced, and their runs |

## Delivery

| entry | decision |
| --- | --- |
| [Rounds](rounds.md) | Busy channels wait for a tick, under one signature |
| [Beats](beats.md) | How seldom a bridge can speak, and the hint of a silent seat |
| [The mesh's cost](mesh-cost.md) | Wide trees, paced offers, and the rules that went |
| [The million](million.md) | The largest runs |
| [Strain](strain.md) | What a bridge that is short of packets, and its peers, leave undone |
| [Two events at once](two-events.md) | Where the time goes when faults add up; a force |
| [Feeds](feeds.md) | One write a tick between two bridges |
| [The mesh](mesh.md), [its edges](mesh-edges.md), [congested links](congested-links.md) | The first mesh; one eager edge or more; holding still |
| [Placement](placement.md) | A peer's shard, by its smallest channel or by hash |
| [Transport](transport.md), [the door](the-door.md) | What carries frames; letting a crowd in |
| [Catch-up](catch-up.md), [returning crowds](returning-crowds.md) | History beside live traffic; a fifth of the network returns |

## Access and operation

| entry | decision |
| --- | --- |
| [Lapsed grants](lapsed-grants.md) | When a denial is final |
| [Revocations](revocations.md) | How a ban spreads |
| [Map forks](map-forks.md) | Two operators, or an old copy of the map |

## Clients

| entry | decision |
| --- | --- |
| [The browser client](browser-client.md), [its storage](client-storage.md) | Filling a phone's link while checking everything; files, users and denials |
| [The peer's process](peer-process.md) | Its size and threads |
| [History's output](history-output.md), [event ids](event-ids.md) | History through HTTP and commands; a stream's cursor |
| [The tail](tail.md) | It merges channels, and stores no index |

## Testing

| entry | decision |
| --- | --- |
| [The first version](first-version.md) | What was measured before any tuning |
| [The lab](lab.md), [simulation](simulation.md), [baselines](baselines.md) | Checking every delivery; what to model; how to compare |
| [The audit](audit.md) | What counts as the truth, and how faults are made |
| [Excuses](audit-excuses.md) | What a window may excuse |
| [Phones](audit-phones.md), [backlogs](audit-backlogs.md) | Driving and timing the TypeScript client; a backlog that meets an election |
| [Restores](audit-restores.md) | What a copy of a disk may bring back |
| [Real machines](audit-machines.md), [seeds](audit-seeds.md) | Merging records; what each seed found |
