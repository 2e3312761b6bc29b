package rig

import "time"

// outage is how long a fault lasts. It is over the 5 s promise, so that waiting it out would be seen.
const outage = 7 * time.Second

// Scenario is a schedule of faults.
type Scenario struct {
	Name, About string
	play        func(*rig)
	// conditions runs the bridges with a network, a disk and a clock that can be made to fail.
	conditions bool
	// roundTrip is that of every link to a bridge. It needs conditions.
	roundTrip time.Duration
	// refuses leaves out `shardline send`, which would hide refusals by repeating the send itself.
	refuses bool
	// bridgeCount defaults to 4.
	bridgeCount int
	// With gatewayCount, the phones and the peers of the Go package use gateways.
	gatewayCount int
	// peerCount is peer processes, and deviceCount peers of the Go package. Both default to 8.
	peerCount, deviceCount int
	// lurkerCount is further peers of the Go package, which never post.
	lurkerCount int
	// Phones is TypeScript clients, at most one for each shard.
	Phones int
	// lapses has the grants of half the devices and phones run out again and again.
	lapses bool
	// tethered gives the devices and lurkers short grants, from backends that they lose in a cut.
	tethered bool
}

// Quick is a small scenario for two cores.
var Quick = Scenario{Name: "quick", About: "a bridge killed and emptied, then a power cut", play: quick, conditions: true, peerCount: 3, deviceCount: 4}

// Scenarios is the whole audit.
var Scenarios = []Scenario{
	{Name: "mixed", About: "a seeded mix of single faults, one on the heels of another", play: mixed, conditions: true},
	{Name: "absences", About: "a bridge cut off and a relay frozen for longer than every timer", play: absences, conditions: true},
	{Name: "cuts", About: "a bridge cut off fully, one way, from one bridge, from all bridges or from all peers", play: cuts, conditions: true},
	{Name: "far", About: "a bridge killed, frozen and cut off, over 300 ms round trips", play: far, conditions: true, roundTrip: 300 * time.Millisecond},
	{Name: "refills", About: "bridges refilled from behind the end of the log, and killed half way", play: refills, conditions: true},
	{Name: "disks", About: "bridges back with an empty, old or damaged disk", play: disks},
	{Name: "clocks", About: "a bridge's clock wrong by 30 s or a day, stepping, or wrong from its start", play: clocks, conditions: true},
	{Name: "full-disks", About: "one disk and then two nearly full, or failing every write", play: fullDisks, conditions: true},
	{Name: "kills", About: "each bridge killed and restarted", play: kills},
	{Name: "freezes", About: "each bridge frozen and woken", play: freezes},
	{Name: "slow-disks", About: "a leader's syncs slow, then stuck", play: slowDisks, conditions: true},
	{Name: "hiccups", About: "a leader's disk stuck just after every disk was slow for a moment", play: hiccups, conditions: true},
	{Name: "two-down", About: "two bridges of a shard killed, then frozen", play: twoDown},
	{Name: "power", About: "all bridges lose power at once; one does while the third is frozen", play: power, conditions: true},
	{Name: "peers", About: "peers frozen, killed, and back with old or empty folders", play: peers, peerCount: 16},
	{Name: "storm", About: "a fifth of the peers cut off, and healed at once", play: storm, deviceCount: 60},
	{Name: "floods", About: "a burst of 1,000, one flooding sender, then a crowd of them", play: floods},
	{Name: "overload", About: "several times what the disks can take, in many channels", play: overload, conditions: true, refuses: true},
	{Name: "overload-faults", About: "the same, with one leader frozen and another killed", play: overloadFaults, conditions: true, refuses: true},
	{Name: "capped-disks", About: "twelve floods on disks that flushes share, with phones, a freeze and a kill", play: cappedDisks, conditions: true, refuses: true, Phones: 4},
	{Name: "surges", About: "every channel flooded beyond the network's budget, with a freeze and a kill", play: surges, refuses: true, Phones: 2},
	{Name: "stutters", About: "a bridge short of processor time, while another is frozen or killed", play: stutters, lurkerCount: 12, Phones: 2},
	{Name: "throttled", About: "ten times the load with a third of the peers throttled; a burst against slow acks", play: throttled, conditions: true, deviceCount: 18},
	{Name: "replace-stall", About: "one bridge dead and a second restarted, and then the first replaced", play: replaceInStall},
	{Name: "replace", About: "a dead bridge and a live one replaced, with old maps and disks about", play: replace},
	{Name: "moves", About: "a seat of each shard moved and given back, and a bridge removed", play: moves},
	{Name: "healing", About: "twelve bridges and no operator: two of a shard die for good, then a zone goes, a bridge restarts, and the zone returns", play: healing, bridgeCount: 12, Phones: 4},
	{Name: "healing-full", About: "the same fleet with a full disk, and then a bridge frozen for good", play: healingFull, conditions: true, bridgeCount: 12, Phones: 4},
	{Name: "drain", About: "a rolling restart with SIGTERM", play: drain},
	{Name: "procedures", About: "a rolling restart, a replacement, a move and settings from two operators at once, amid cuts, a freeze and kills", play: procedures, conditions: true, Phones: 2},
	{Name: "mishaps", About: "a seat moved behind a firewall and given back; a restore after a move, from an old copy of the operator's folder", play: mishaps, conditions: true, Phones: 2},
	{Name: "force", About: "two shards forced back from a survivor that had fallen behind", play: force},
	{Name: "force-alive", About: "the same, and the two bridges given up for lost wake again, and their posts are recovered", play: forceAlive},
	{Name: "restore", About: "all disks lost, and backups restored", play: restore},
	{Name: "wrong-backup", About: "an old backup restored by mistake, and then the newer one", play: wrongBackup},
	{Name: "unforced", About: "backups started under the old map, and forced only later", play: unforced},
	{Name: "unforced-older", About: "the same with backups from before the last force", play: unforcedOlder},
	{Name: "two-emptied", About: "two disks of a shard emptied at once, and forced only later", play: twoEmptied},
	{Name: "all-emptied", About: "every disk emptied at once, then every host rebuilt, and forced only later", play: allEmptied},
	{Name: "old-disks", About: "two disks and then all back to old copies at once, and forced only later", play: oldDisks},
	{Name: "rollbacks", About: "whole hosts back to snapshots, witnesses included, and never forced", play: rollbacks, lurkerCount: 4, Phones: 4},
	{Name: "rollbacks-fed", About: "one shard's hosts back to snapshots, so that it stalls on the other bridges' marks, and is forced", play: rollbacksFed, lurkerCount: 4, Phones: 4},
	{Name: "retention", About: "a short retention, with bridges away while the others prune", play: retention},
	{Name: "strays", About: "shards forced while a bridge holds attempts of posts that the force undoes", play: strays, conditions: true, Phones: 2},
	{Name: "doubts", About: "a backup and an old disk brought back, with posts in their logs that were turned away later", play: doubts, conditions: true, refuses: true},
	{Name: "rival-keys", About: "a backup restored, with posts in its log whose keys went to other payloads later", play: rivalKeys, conditions: true},
	{Name: "interrupted", About: "a replacement and a restore, each with a power cut in the middle", play: interrupted, conditions: true},
	{Name: "returns", About: "peers, some of them idle, cut off for 6 to 20 s", play: returns, conditions: true, deviceCount: 12, lurkerCount: 24, Phones: 4},
	{Name: "returns-far", About: "the same over 300 ms round trips", play: returns, conditions: true, deviceCount: 12, lurkerCount: 24, Phones: 4, roundTrip: 300 * time.Millisecond},
	{Name: "grants", About: "grants renewed, expired and given back while bridges fail and clocks are wrong", play: grants, conditions: true, lapses: true, Phones: 2},
	{Name: "offline-grants", About: "peers cut off with their backends until their grants have expired", play: offlineGrants, tethered: true, lurkerCount: 6},
	{Name: "moderation", About: "posts deleted, users revoked and the network tailed, while bridges fail and lose power", play: moderation, conditions: true, peerCount: 4, deviceCount: 4},
	{Name: "issuers", About: "the grants' issuer changed while bridges fail", play: issuers, conditions: true, Phones: 2},
	{Name: "phones", About: "TypeScript clients killed in mid-send and suspended, while bridges fail", play: phones, conditions: true, Phones: 4},
	{Name: "phones-flooded", About: "TypeScript clients that post in the channels of floods", play: floods, Phones: 4},
	{Name: "phones-operated", About: "TypeScript clients through a rolling restart, replacements and a rebalance", play: operated, Phones: 4},
	{Name: "phones-stalled", About: "TypeScript clients through two bridges down, a long blackout and a restore", play: stalled, Phones: 4},
	{Name: "phones-asleep", About: "TypeScript clients that go to the background and cancel posts, while bridges fail", play: asleep, conditions: true, Phones: 2},
	{Name: "purges", About: "posts deleted while a bridge is away, and then looked for on every disk", play: purges, conditions: true, peerCount: 4, deviceCount: 4},
	{Name: "tails-forced", About: "tails, and subscribers that want only the newest, through single faults and a force", play: tailed(singleFaults, force), conditions: true},
	{Name: "tails-restored", About: "the same through two bridges down, and two restores", play: tailed(twoDown, wrongBackup)},
	{Name: "tails-rolled-back", About: "the same while hosts go back to snapshots", play: tailed(rollbacks), Phones: 2},
	{Name: "gateways", About: "gateways killed, frozen, added and drained, and one frozen with a bridge", play: gatewayFaults, gatewayCount: 3, peerCount: 4, Phones: 4},
	{Name: "gateways-away", About: "every gateway frozen, and then killed", play: gatewaysAway, gatewayCount: 3, peerCount: 4, Phones: 2},
	{Name: "gateways-rekeyed", About: "gateways moved to a new credential, and the old one revoked while it is in use", play: rekeyed, gatewayCount: 3, peerCount: 4, Phones: 2},
	{Name: "gateways-phones", About: "through gateways: clients killed and suspended, while bridges fail", play: phones, conditions: true, gatewayCount: 3, peerCount: 4, Phones: 4},
	{Name: "gateways-stalled", About: "through gateways: two bridges down, a long blackout and a restore", play: stalled, gatewayCount: 3, peerCount: 4, Phones: 2},
	{Name: "gateways-rolled-back", About: "through gateways: hosts back to snapshots", play: rollbacks, gatewayCount: 3, peerCount: 4, lurkerCount: 4, Phones: 2},
	{Name: "gateways-grants", About: "through gateways: grants renewed, expired and given back while bridges fail", play: grants, conditions: true, lapses: true, gatewayCount: 3, peerCount: 4, Phones: 2},
	{Name: "gateways-moderated", About: "users revoked while their gateway is frozen or dead", play: moderation, conditions: true, gatewayCount: 3, peerCount: 4, deviceCount: 4},
	Quick,
}
