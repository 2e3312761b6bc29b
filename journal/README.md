# The journal

Each entry is one design decision: the problem, the options with their numbers, the choice, and what failed. An entry
describes the code of its day, so later ones can overrule it. [The manual](../docs/README.md) describes the present.
[Bugs](bugs/README.md) have entries of their own, and [the leads](leads.md) have their results.

Some entries come from [a line of work that was never released](unreleased-work.md). [The port](port.md) brought most of
that back, and [state was redone](state-on-main.md). Entries marked **not in** describe code that is not in the product
yet, and those marked **replaced** describe code that another design has replaced.

## Saving and storage

| entry | decision |
| --- | --- |
| [Ordering](ordering.md) | How a channel is ordered and saved |
| [Election timers](election-timers.md) | When a leader counts as lost |
| [Recovery](recovery.md) | How a seat with an old or empty disk returns |
| [Seats](seats.md), [their model](model.md) | A shard changes its own seats through its log; checking the rules |
| [Marks](marks.md) | Other bridges remember how far a shard has come |
| [The online force](online-force.md) | A map only stops an epoch, and an order begins the next |
| [One set of deletions](deletions.md) | How a deletion outlasts a force |
| [Lost records](lost-records.md) | Damage in an only copy costs only its own messages |
| [Sifting](sifting.md) | A bridge proves that the shard has a post before it deletes its own copy |
| [The first ID](first-id.md), [the recover command](recover-command.md) | A displaced post keeps one identity; the operator brings stranded posts back |
| [Record kinds](record-kinds.md) | Adding features without breaking the wire |
| [Transfers](transfers.md) | Each has an ID, and is cancelled when its term or receiver changes |
| [Rollbacks](rollbacks.md) | How readers notice a loss that the seats miss |
| [Unheard histories](unheard-histories.md) | Which readers a force resets to the start |
| [Refills](refills.md) | Refills that survive damage and leave room for live traffic |
| [The save path](save-path.md) | A busy leader gathers sends, and what a post still costs (**not in**) |
| [Aged stores](aged-stores.md), [forced copies](forced-copies.md) | Work that grew with a store's age; a force sends only what differs (**not in**, but for retention and reads) |
| [Many channels](many-channels.md), [background checks](background-checks.md) | Comparing seats by pages (**replaced**); a pass in a day (**not in**) |
| [State](state.md), [its horizon](state-horizon.md) | It is a second channel with a derived index; forgetting old writes (their tombstones are **replaced**) |
| [State on the released store](state-on-main.md) | Replaced values get no tombstone, and a clearing gets one for good |
| [Purge](purge.md) | Getting deleted text off the disks |
| [Wrong clocks](wrong-clocks.md), [drift](clock-drift.md) | Group time when all the clocks are wrong; when only two are left |

## Overload

| entry | decision |
| --- | --- |
| [One queue](one-queue.md) | The present design for sends |
| [A send's age](send-age.md), [a leader's path](leaders-path.md) | Refusing what is really late; replacing a leader that sends cannot reach |
| [The scheduler](scheduler.md) | A full bridge keeps its queue in the process |
| [Slow is not dead](slow-is-not-dead.md), [cheap returns](cheap-returns.md) | When a peer leaves its bridge; what a return costs |
| [A thirty-second on real machines](thirty-second.md), [the climb](climb.md) | Each question that needed them, and every run |
| [Spread returns](spread-returns.md), [the senders' port](senders-port.md) | A crowd's senders go first, among native peers and among phones |
| [Standbys](standbys.md), [full processors](full-processors.md) | Seats invite standbys; keeping the door open for a failover |
| [Headroom](headroom.md) | Writing to each phone every other tick |
| [Patient phones](patient-phones.md), [the lock's convoy](lock-convoy.md), [the senders' reserve](senders-reserve.md) | Why crowds of phones collapsed; a way past a shut door, which lost |
| [Weak hosts](weak-hosts.md) | What peers do when their own machine is full |
| [Surges](surges.md) | One budget for all channels, against feedback from peers' lag |
| [Overload](overload.md), [a fault in overload](fault-in-overload.md), [capped disks](capped-disks.md) | The designs that it replaced, and their runs |

## Delivery

| entry | decision |
| --- | --- |
| [Rounds](rounds.md) | Busy channels wait for a tick, under one signature |
| [Calm](calm.md), [keyed tags](seal-tags.md) | What a calm network costs; checking a seal without its signature |
| [Workers for phones](phone-workers.md) | Using all of a bridge's cores |
| [Beats](beats.md) | How seldom a bridge can speak, and the hint of a silent seat |
| [The mesh's cost](mesh-cost.md) | Wide trees, paced offers, and the rules that went |
| [The million](million.md), [ten million](ten-million.md) | The largest runs; what grows faster than the peers |
| [Strain](strain.md) | What a bridge that is short of packets, and its peers, leave undone |
| [Two events at once](two-events.md) | Where the time goes when faults add up; a force |
| [Feeds](feeds.md) | One write a tick between two bridges |
| [The mesh](mesh.md), [its edges](mesh-edges.md), [congested links](congested-links.md) | The first mesh; one eager edge or more; holding still |
| [Placement](placement.md) | A peer's shard, by its smallest channel or by hash |
| [Transport](transport.md), [the door](the-door.md) | What carries frames; letting a crowd in |
| [Starting bridges](starting-bridges.md) | A newcomer is held for a moment, and not refused |
| [The roster's parts](roster-parts.md) | How a bridge's view of its peers is split |
| [Catch-up](catch-up.md), [returning crowds](returning-crowds.md) | History beside live traffic; a fifth of the network returns |

## Access and operation

| entry | decision |
| --- | --- |
| [Lapsed grants](lapsed-grants.md) | When a denial is final |
| [Delegation](delegation.md) | Acting for a user, and shutting one out |
| [Revocations](revocations.md) | How a ban spreads |
| [The map's facts](map-facts.md), [map forks](map-forks.md) | Changes that merge, and the design that they replace |
| [Healing](healing.md) | Seats move without an operator |
| [Signed holders](signed-holders.md), [past ranges](past-ranges.md) | Who may say where a shard is; knowing which dial ranges were dropped |
| [Safe to stop](safe-to-stop.md), [a following backup](following-backup.md) | When a bridge may go; a copy that stays seconds behind |

## Clients

| entry | decision |
| --- | --- |
| [The browser client](browser-client.md), [its storage](client-storage.md) | Filling a phone's link while checking everything; files, users and denials |
| [What a phone costs a bridge](phone-costs.md), [quiet phones](quiet-phones.md) | The WebSocket path; letting a radio sleep |
| [Watching](watching.md), [compressed pages](compressed-pages.md), [pages in slices](sliced-pages.md) | Unread counts without messages; smaller catch-ups, which live messages can pass |
| [Tabs](tabs.md), [where clients run](where-clients-run.md) | One client for all of a user's tabs; frameworks and engines |
| [Go's outbox](go-outbox.md), [lanes for deletions](deletion-lanes.md) | Unsent posts on disk; what waits for what (**not in**) |
| [Signals](signals.md) | Typing and presence, unsaved |
| [The subscription core](subscription-core.md) | The product and the simulator run one subscription |
| [Transcripts for reconnecting](reconnect-transcripts.md) | Go and TypeScript replay the same scenes |
| [The peer's process](peer-process.md) | Its size and threads |
| [History's output](history-output.md), [event ids](event-ids.md) | History through HTTP and commands; a stream's cursor |
| [The tail](tail.md), [asking ahead](tail-ahead.md) | It merges channels, and stores no index; its speed (**not in**) |

## Testing

| entry | decision |
| --- | --- |
| [The first version](first-version.md), [earlier figures](earlier-figures.md) | What was measured before any tuning, and in each release since |
| [The lab](lab.md), [simulation](simulation.md), [baselines](baselines.md) | Checking every delivery; what to model; how to compare |
| [Phones in the lab](lab-phones.md) | Phones, zones and one seat of the million, with their first figures |
| [Returns that are cut short](cut-short-returns.md) | Which deliveries of a crowd count as late |
| [A chat app's trial](chat-app-trial.md) | What a model-run tester built from the manual alone |
| [The rig](rig.md) | Hosts that are short of packets or of processor time, on one machine |
| [The audit](audit.md) | What counts as the truth, and how faults are made |
| [Excuses](audit-excuses.md) | What a window may excuse |
| [Phones](audit-phones.md), [backlogs](audit-backlogs.md) | Driving and timing the TypeScript client; a backlog that meets an election |
| [Restores](audit-restores.md) | What a copy of a disk may bring back |
| [Real machines](audit-machines.md), [seeds](audit-seeds.md) | Merging records; what each seed found |
| [The last check](last-check.md) | Every run that checked 0.8.4, and what the fixes cost |
| [The unreleased work](unreleased-work.md), [its port](port.md) | What followed 0.8.0; how it came back, and what did not |
| [Replaced tests](replaced-tests.md) | A second reader's check of each test that 0.9.0 changed or deleted |
