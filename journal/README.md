# The journal

Each entry is one design decision: the problem, the options with their numbers, the choice, and what failed. An entry
describes the code of its day, so later ones can overrule it. [The manual](../docs/README.md) describes the present.
[Bugs](bugs/README.md) have entries of their own, [rare cases](rare-cases.md) share one, and [the leads](leads.md) have their results.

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
| [Erasures across epochs](erasures-across-epochs.md), [kept posts](kept-posts.md) | Two changes to forces that caused bugs, and were undone (**not in**) |
| [A second reading of late fixes](second-reading-of-late-store-fixes.md) | What a reader found in four changes of the store |
| [Lost records](lost-records.md) | Damage in an only copy costs only its own messages |
| [Sifting](sifting.md) | A bridge proves that the shard has a post before it deletes its own copy |
| [The first ID](first-id.md), [the recover command](recover-command.md) | A displaced post keeps one identity; the operator brings stranded posts back |
| [Record kinds](record-kinds.md) | Adding features without breaking the wire |
| [Transfers](transfers.md) | Each has an ID, and is cancelled when its term or receiver changes |
| [Rollbacks](rollbacks.md) | How readers notice a loss that the seats miss |
| [Unheard histories](unheard-histories.md) | Which readers are reset to the start |
| [Refills](refills.md) | Refills that survive damage and leave room for live traffic |
| [The save path](save-path.md) | A busy leader gathers sends, and what a post still costs (**not in**) |
| [Import](import.md) | Loading a history through the logs, with its dates |
| [Moved keys](moved-keys.md) | Turning repeats away after an export and an import |
| [Retention by prefix](retention-by-prefix.md) | A cutoff for each scope, and where it must reach |
| [Aged stores](aged-stores.md), [forced copies](forced-copies.md) | Work that grew with a store's age; a force sends only what differs (**not in**, but for retention and reads) |
| [Many channels](many-channels.md), [background checks](background-checks.md) | Comparing seats by pages (**replaced**); a pass in a day (**not in**) |
| [State](state.md), [its horizon](state-horizon.md) | It is a second channel with a derived index; forgetting old writes (their tombstones are **replaced**) |
| [Cheap markers](cheap-markers.md) | Occasional writes share their work and give way to posts; why a frozen zone collapsed |
| [Prints of replaced values](state-prints.md) | A repeat is told from another value by a hash that dies with the entry |
| [State on the released store](state-on-main.md) | Replaced values get no tombstone, and a clearing gets one for good |
| [Missing values](missing-values.md) | When a copy may erase a value, and how a bridge gets a lost one back |
| [Failed reads](failed-reads.md) | An error of a disk is never taken for "nothing there" |
| [Purge](purge.md) | Getting deleted text off the disks |
| [Purge order](purge-order.md) | Deleted posts and cleared values go before replaced markers |
| [Wrong clocks](wrong-clocks.md), [drift](clock-drift.md) | Group time when all the clocks are wrong; when only two are left |

## Overload

| entry | decision |
| --- | --- |
| [One queue](one-queue.md) | The present design for sends |
| [A gate for floods](send-gate.md), [kept payloads](kept-payloads.md) | Refusing over all shards together; an upload that outlasts its attempt |
| [Reads of state under load](state-reads-under-load.md) | Sharing the work, the memory and the turns |
| [One deadline](one-deadline.md) | Fixed limits on silence, and one budget for all holds |
| [Turning rules off](rule-ablation.md) | What made `freeze` slower, and which tests guard 23 older rules |
| [Seats judge seats](seats-judge-seats.md) | Work leaves a bridge that is far slower than its fellows |
| [Weak bridges](weak-bridges.md) | A bridge whose time is stolen, beside a fault or a crowd |
| [The open door](open-door.md), [one flight](one-flight.md), [patient dials](patient-dials.md) | A crowd is no longer held back; a token, and a join in place of a read; keeping a dial that waits |
| [Returns on real hosts](returns-on-real-hosts.md) | What those gained where packets are dear |
| [A send's age](send-age.md), [a leader's path](leaders-path.md) | Refusing what is really late; replacing a leader that sends cannot reach |
| [The scheduler](scheduler.md) | A full bridge keeps its queue in the process |
| [Slow is not dead](slow-is-not-dead.md), [cheap returns](cheap-returns.md) | When a peer leaves its bridge; what a return costs |
| [A thirty-second on real machines](thirty-second.md), [the climb](climb.md), [an eighth](an-eighth.md) | Each question that needed them, and every run |
| [The million](the-million.md), [its tables](the-million-tables.md) | The full-size run, where its time goes, and what stands in the way |
| [What grows with size](what-grows-with-size.md) | Why a crowd returns more slowly among 192 bridges |
| [Returns among many shards](returns-among-many-shards.md) | Fewer dials, and fewer questions to homes, in a crowd |
| [The packets of a crowd](packets-of-a-crowd.md) | Where the phones' packets go, and what did not help |
| [Spread returns](spread-returns.md), [the senders' port](senders-port.md) | A crowd's senders go first, among native peers and among phones (the spreads are **replaced**) |
| [Standbys](standbys.md), [full processors](full-processors.md) | Seats invite standbys; keeping the door open for a failover |
| [Headroom](headroom.md) | Writing to each phone every other tick |
| [The collapse](the-collapse.md) | The smallest network in which `commonhall` collapses; a door that hangs up |
| [The million again](the-million-again.md), [its tables](the-million-again-tables.md) | An eighth and the whole after those changes, beside a bare program |
| [The last million](the-last-million.md), [its tables](the-last-million-tables.md) | An eighth against 0.11.0, and the whole with 0.11.2 |
| [Full bridges](full-bridges.md) | What fed itself in `commonhall`; one write a heartbeat on a full host |
| [Patient phones](patient-phones.md), [the lock's convoy](lock-convoy.md), [the senders' reserve](senders-reserve.md) | Why crowds of phones collapsed; a way past a shut door, which lost |
| [Weak hosts](weak-hosts.md) | What peers do when their own machine is full |
| [Starved hosts](starved-hosts.md) | Why such a machine stayed behind, and what no longer feeds that |
| [Jammed hosts](jammed-hosts.md) | Why one never recovered, even with no load |
| [Surges](surges.md) | One budget for all channels, against feedback from peers' lag |
| [Overload](overload.md), [a fault in overload](fault-in-overload.md), [capped disks](capped-disks.md) | The designs that it replaced, and their runs |

## Delivery

| entry | decision |
| --- | --- |
| [Rounds](rounds.md) | Busy channels wait for a tick, under one signature |
| [Calm](calm.md), [keyed tags](seal-tags.md) | What a calm network costs; checking a seal without its signature |
| [Calm native peers](calm-peers.md) | Rounds at every second tick in large networks; edges that must be earned |
| [Desktops behind NAT](forwarded-ports.md) | A forwarded port, and telling a peer whether it relays |
| [Idle seats](idle-seats.md) | Sharing packets among a bridge's seats, which gained too little |
| [Workers for phones](phone-workers.md) | Using all of a bridge's cores |
| [Polled links](polled-links.md), [own records](own-records.md), [a link's memory](link-memory.md), [gathered posts](gathered-posts.md) | Serving phones for two thirds of Centrifuge's time, and why not half |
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
| [A bridge's two halves](two-halves.md), [its ranked lock](ranked-lock.md) | Serving apart from seats; look-ups take no lock |
| [Gateways](gateways.md) | One shared key; each picks its own partners; limits are added up afterwards |
| [The roster's parts](roster-parts.md) | How a bridge's view of its peers is split |
| [Catch-up](catch-up.md), [returning crowds](returning-crowds.md) | History beside live traffic; a fifth of the network returns |

## Access and operation

| entry | decision |
| --- | --- |
| [Lapsed grants](lapsed-grants.md) | When a denial is final |
| [Denials](denials.md) | A denial says why, and each client judges it by one rule |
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
| [Paused tabs](paused-tabs.md) | Terms for hosts, and a ledger for late calls |
| [The page and the example](the-page-and-the-example.md) | The chat page and the example app share their logic |
| [The order of writes](order-of-writes.md) | The home decides whether a repeat has been overtaken |
| [Go's outbox](go-outbox.md), [lanes for deletions](deletion-lanes.md) | Unsent posts on disk; what waits for what (**not in**) |
| [Signals](signals.md) | Typing and presence, unsaved |
| [The subscription core](subscription-core.md) | The product and the simulator run one subscription |
| [Transcripts for reconnecting](reconnect-transcripts.md) | Go and TypeScript replay the same scenes |
| [Clients through gateways](clients-through-gateways.md) | Whom a client dials behind a balancer, and when it falls back on bridges |
| [Go peers on WebSockets](web-peers.md) | One core for both transports, which also drives the lab's phones |
| [The peer's process](peer-process.md) | Its size and threads |
| [History's output](history-output.md), [event ids](event-ids.md) | History through HTTP and commands; a stream's cursor |
| [The tail](tail.md), [asking ahead](tail-ahead.md) | It merges channels, and stores no index; its speed (**not in**) |
| [The package mobile](mobile.md) | One Go peer for both phones, which rests and wakes |
| [Presence](presence.md) | Ask every server, and hail a silent phone only then |
| [State in tails and exports](state-in-tails.md) | A tail reads the state logs, and an export the index; one message by its seq |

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
| [The last check of 0.11.0](the-last-check.md) | Each promise, what checked it, and what was not checked |
| [The last sweep](the-last-sweep.md) | Old finds, power cuts, upgrades, fuzzing and installs, checked on 0.11.0 |
| [The check of 0.11.2](the-check-of-0.11.2.md) | Each promise, what checked it, and what was not checked |
| [The sweep of 0.11.2](the-sweep-of-0.11.2.md) | Upgrades from every format, installs and the manual, checked on 0.11.2 |
| [The lab's table](phase-table.md) | How a run shows where its time goes |
| [A second reading](second-reading-of-changed-tests.md) | Whether changed tests are as strict as before |
| [A steady CI](steady-ci.md), [its second reading](replaced-tests-second-reading.md) | Lanes, networks of their own and a soak; which changed tests were as strict |
| [The last audit](the-last-audit.md) | The whole audit of 0.11.0, on a new seed |
| [The last comparison](the-last-comparison.md) | 0.11.0 against earlier releases and other systems, and each feature's times |
| [The unreleased work](unreleased-work.md), [its port](port.md) | What followed 0.8.0; how it came back, and what did not |
| [A steady CI](steady-ci.md) | How CI keeps tests apart, and what a soak found |
| [Replaced tests](replaced-tests.md) | A second reader's check of each test that a release changed or deleted |
