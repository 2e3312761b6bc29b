// Package check merges the records of a run, and holds what clients got against what they sent.
package check

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/shardline/shardline/test/lab/phases"
	"github.com/shardline/shardline/test/lab/record"
)

const (
	// machineSkewMS is how far apart two machines' trace clocks may be.
	machineSkewMS = 50
	// groupTimeSlackMS is how far the time in an ID may be from the trace's clock.
	groupTimeSlackMS = 1_500
	// examplesPerKind bounds the findings that are spelled out.
	examplesPerKind = 8
)

type checker struct {
	report  *Report
	ledgers map[string]*ledger
	// complete is set if no record is missing.
	complete bool
	skew     int64
	examples map[*int64]int
	blame    *blame
}

// Records checks one run's records against every promise.
func Records(records []*record.Record) (*Report, error) {
	if err := sameRun(records); err != nil {
		return nil, err
	}
	run := records[0].Run
	c := &checker{report: newReport(run), ledgers: map[string]*ledger{}, examples: map[*int64]int{}, blame: newBlame(records)}
	if run.Machines > 1 {
		c.skew = machineSkewMS
	}
	c.checkPresence(records)
	c.buildLedgers(records)
	c.checkAudited(records)
	c.noteGroupTime(records)
	figures := record.NewFigures(run.DurationMS, run.CalmMS)
	var machines []phases.Machine
	for _, r := range records {
		for _, stream := range r.AllStreams() {
			c.checkStream(r.Machine, stream)
		}
		for _, peer := range r.Peers {
			for _, read := range peer.Reads {
				c.checkRead(fmt.Sprint("peer ", peer.Peer), read)
			}
		}
		for _, audit := range r.Audits {
			c.checkRead("the final audit", audit)
		}
		for _, failure := range r.Failures {
			c.count(&c.report.Broken.NodeFailures, 1, "machine %d: %s", r.Machine, failure)
		}
		late := c.report.Broken.Late
		timed := c.checkTimes(r)
		c.checkHeadTimes(r.Machine, r.Watched)
		for _, heads := range r.Watched {
			c.checkHeads(r.Machine, heads, &timed)
		}
		c.report.Hosts = append(c.report.Hosts, newHost(r, timed, c.report.Broken.Late-late))
		figures.Merge(timed)
		machines = append(machines, phases.Machine{Record: r, Timed: timed})
	}
	c.report.summarize(records, figures)
	c.listSlowest(figures.Slowest)
	var faults []record.Fault
	for _, window := range c.report.Faults {
		faults = append(faults, window.Fault)
	}
	c.report.Table = phases.Of(machines, figures, faults)
	return c.report, nil
}

func sameRun(records []*record.Record) error {
	if len(records) == 0 {
		return errors.New("there are no records")
	}
	seen := map[int]bool{}
	for _, r := range records {
		// A machine that was stopped before the start has not learnt its time.
		run := r.Run
		if run.StartUnixMS == record.Never || records[0].Run.StartUnixMS == record.Never {
			run.StartUnixMS = records[0].Run.StartUnixMS
		}
		if run != records[0].Run {
			return fmt.Errorf("the records are of different runs: %+v and %+v", records[0].Run, r.Run)
		}
		if seen[r.Machine] {
			return fmt.Errorf("there are two records of machine %d", r.Machine)
		}
		seen[r.Machine] = true
	}
	return nil
}

// count adds to one of the broken promises, and spells out the first few cases.
func (c *checker) count(broken *int64, times int64, format string, args ...any) {
	if times <= 0 {
		return
	}
	*broken += times
	if c.examples[broken]++; c.examples[broken] <= examplesPerKind {
		c.report.Findings = append(c.report.Findings, fmt.Sprintf(format, args...))
	}
}

func (c *checker) ledger(channel string) *ledger {
	if c.ledgers[channel] == nil {
		c.ledgers[channel] = &ledger{sums: []uint32{0}}
	}
	return c.ledgers[channel]
}

func (c *checker) checkPresence(records []*record.Record) {
	run, broken := records[0].Run, &c.report.Broken
	peers, posts := map[int]bool{}, 0
	for _, r := range records {
		for _, peer := range r.Peers {
			peers[peer.Peer] = true
			posts += len(peer.Posts)
		}
	}
	machines, absent := int64(run.Machines-len(records)), int64(run.Peers-len(peers))
	c.complete = machines == 0 && absent == 0
	c.count(&broken.MissingRecords, machines, "%d of %d machines left no record", machines, run.Machines)
	c.count(&broken.MissingRecords, absent, "%d of %d peers left no record", absent, run.Peers)
	c.count(&broken.Lost, absent, "lost: nothing shows that the peers without a record got anything")
	c.count(&broken.Unanswered, int64(run.Sends-posts), "unanswered: %d of the trace's %d sends are in no record", run.Sends-posts, run.Sends)
}

func (c *checker) buildLedgers(records []*record.Record) {
	broken := &c.report.Broken
	for _, r := range records {
		for channel, messages := range r.Backlog {
			c.ledger(channel).backlog = messages
		}
		for _, peer := range r.Peers {
			c.enterPosts(peer)
		}
		for _, seen := range r.Sightings {
			ledger := c.ledger(seen.Channel)
			ledger.entries = append(ledger.entries, entry{seq: seen.Seq, mark: seen.Mark, time: seen.Time})
			switch seen.Of {
			case record.Refused:
				c.count(&broken.RefusedButSaved, 1, "refused but saved: channel %q, seq %d", seen.Channel, seen.Seq)
			case record.Saved:
				c.count(&broken.Duplicated, 1, "duplicated: a post was saved again in channel %q, at seq %d", seen.Channel, seen.Seq)
			}
		}
	}
	for _, channel := range slices.Sorted(maps.Keys(c.ledgers)) {
		twice, unexplained := c.ledgers[channel].seal()
		c.count(&broken.Lost, twice, "lost: %d seqs of channel %q were each given to two posts", twice, channel)
		if c.complete {
			c.count(&broken.Wrong, unexplained, "%d seqs of channel %q belong to nothing that was sent", unexplained, channel)
		}
	}
}

// noteGroupTime tells of a home whose clock was further from the senders' than the checks allow for.
func (c *checker) noteGroupTime(records []*record.Record) {
	var furthest int64
	for _, r := range records {
		for _, peer := range r.Peers {
			for _, post := range peer.Posts {
				if post.Outcome == record.Saved {
					furthest = max(furthest, post.Tried-post.Time, post.Time-post.Acked)
				}
			}
		}
	}
	if furthest > groupTimeSlackMS {
		c.report.Notes = append(c.report.Notes, fmt.Sprintf("the time in an ID is %d ms from when its post was under way", furthest))
	}
}

// checkAudited wants each channel to have been read whole after its last acknowledgment.
func (c *checker) checkAudited(records []*record.Record) {
	audited := map[string]bool{}
	for _, r := range records {
		for _, audit := range r.Audits {
			if audit.From == record.Always && audit.To == record.Never && audit.Asked+c.skew >= c.ledger(audit.Channel).lastAck {
				audited[audit.Channel] = true
			}
		}
	}
	for _, channel := range slices.Sorted(maps.Keys(c.ledgers)) {
		if c.complete && c.ledgers[channel].acked > 0 && !audited[channel] {
			c.count(&c.report.Broken.MissingRecords, 1, "nobody read channel %q whole after its last post", channel)
		}
	}
}

func (c *checker) enterPosts(peer record.Peer) {
	broken, sends := &c.report.Broken, &c.report.Sends
	previous := map[string]uint64{}
	for i := range peer.Posts {
		post := &peer.Posts[i]
		sends.add(post)
		const where = "peer %d, channel %q, the post of %d ms"
		about := []any{peer.Peer, post.Channel, post.Clock}
		c.count(&broken.Unanswered, int64(post.BadAnswers), "no answer in 13 s, or no retry hint: "+where, about...)
		if post.Outcome == record.Unanswered {
			c.count(&broken.Unanswered, 1, "never settled: "+where, about...)
		}
		if post.Outcome != record.Saved {
			continue
		}
		if post.Weak {
			c.count(&broken.Wrong, 1, "acknowledged by fewer than two bridges: "+where, about...)
		}
		if post.Seq < previous[post.Channel] {
			c.count(&broken.Misordered, 1, "saved out of the sender's order: "+where, about...)
		}
		previous[post.Channel] = post.Seq
		ledger := c.ledger(post.Channel)
		ledger.entries = append(ledger.entries, entry{seq: post.Seq, mark: post.Mark, time: post.Time, post: post})
	}
}

// checkTimes times one machine's slow deliveries by their senders' clocks, and returns its figures with those.
func (c *checker) checkTimes(r *record.Record) record.Figures {
	late, machine, all := &c.report.Broken.Late, r.Figures, record.NewFigures(r.Run.DurationMS, r.Run.CalmMS)
	for _, slow := range machine.Slow {
		post := c.ledger(slow.Channel).post(slow.Seq)
		if post != nil {
			slow.Clock = clockOf(post)
		}
		took := slow.Arrived - slow.Clock
		if took >= 0 {
			all.AddDelivery(slow.Kind, took*1000, slow.Count)
		}
		if took > record.PromiseMS {
			c.blame.add(&c.report.Starved, r, slow, post)
			c.count(late, slow.Count, "late: channel %q, seq %d, posted at %d ms, took %d ms to reach peer %d and %d others",
				slow.Channel, slow.Seq, slow.Clock, took, slow.Peer, slow.Count-1)
		}
	}
	c.count(late, machine.Overflow, "late: %d more deliveries on machine %d", machine.Overflow, r.Machine)
	c.report.Starved.Unlisted += machine.Overflow
	c.count(&c.report.Broken.SlowReturns, machine.SlowReturns, "slow: %d returns on machine %d took over 5 s more than their bytes need", machine.SlowReturns, r.Machine)
	machine.Slow = nil
	all.Merge(machine)
	return all
}

// clockOf returns when a post's 5 s started. A refusal or an absence moves the clock of no post that was already
// saved. Its ID tells when that was only by the home's clock, and nothing is saved before it is tried.
func clockOf(post *record.Post) int64 {
	return min(post.Clock, max(post.Time+groupTimeSlackMS, post.Tried))
}

type spanList []record.Span

func (spans spanList) String() string {
	var parts []string
	for _, span := range spans[:min(len(spans), examplesPerKind)] {
		parts = append(parts, fmt.Sprintf("%d-%d", span.After+1, span.Through))
	}
	return "[" + strings.Join(parts, " ") + "]"
}
