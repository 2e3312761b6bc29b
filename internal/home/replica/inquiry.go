package replica

import (
	"iter"

	"github.com/shardline/shardline/internal/home/marks"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
)

const (
	// stragglerTicks is how long a poll waits for answers that it can do without.
	stragglerTicks = 20
	// A bridge that has not answered is asked again after one more tick each time, up to slowestRetryTicks.
	slowestRetryTicks = 10
)

// Inquiry asks a bridge that holds none of the shard's seats for a savepb.Recollection.
type Inquiry struct {
	To    identity.Key
	round int
	// forProof is set if the bridge has given its mark already. A later one could be past what the holders have said.
	forProof bool
}

// poll asks all outsiders, the bridges that hold none of the shard's seats. Only answers to the latest round count.
type poll struct {
	pace    *pace
	members *membership
	out     *Output

	round, beganAt int
	asked          map[identity.Key]question
}

type question struct {
	underWay, answered bool
	failures, retryAt  int
}

func (p *poll) outsiders() iter.Seq[*netmap.Bridge] {
	return func(yield func(*netmap.Bridge) bool) {
		for i := range p.members.layout.Bridges {
			if bridge := &p.members.layout.Bridges[i]; p.members.record.SeatOf(bridge.Key) == Nobody && !yield(bridge) {
				return
			}
		}
	}
}

func (p *poll) begin() {
	p.round, p.beganAt, p.asked = p.round+1, p.pace.ticks, map[identity.Key]question{}
	p.askTheRest()
}

func (p *poll) askTheRest() {
	for bridge := range p.outsiders() {
		p.ask(bridge.Key)
	}
}

func (p *poll) ask(bridge identity.Key) {
	if q := p.asked[bridge]; !q.answered && !q.underWay && p.pace.ticks >= q.retryAt {
		q.underWay = true
		p.asked[bridge], p.out.Inquiries = q, append(p.out.Inquiries, Inquiry{To: bridge, round: p.round})
	}
}

func (p *poll) askForProof(bridge identity.Key) {
	if p.asked[bridge].answered {
		p.out.Inquiries = append(p.out.Inquiries, Inquiry{To: bridge, round: p.round, forProof: true})
	}
}

func (p *poll) end(bridge identity.Key, answered bool) {
	if q := p.asked[bridge]; answered || q.answered {
		p.asked[bridge] = question{answered: true}
	} else {
		p.asked[bridge] = question{failures: q.failures + 1, retryAt: p.pace.ticks + min(q.failures+1, slowestRetryTicks)}
	}
}

// count returns how many have answered, and the names of the rest.
func (p *poll) count() (answered int, silent []string) {
	for bridge := range p.outsiders() {
		if p.asked[bridge.Key].answered {
			answered++
		} else {
			silent = append(silent, bridge.Name)
		}
	}
	return answered, silent
}

// triedAll reports whether each outsider has answered, or failed to.
func (p *poll) triedAll() bool {
	for bridge := range p.outsiders() {
		if q := p.asked[bridge.Key]; !q.answered && q.failures == 0 {
			return false
		}
	}
	return true
}

func (p *poll) age() int { return p.pace.ticks - p.beganAt }

// InquiryEnded takes a bridge's answer, or nil if it has given none.
func (r *Replica) InquiryEnded(inquiry Inquiry, answer *savepb.Recollection) {
	if inquiry.round != r.poll.round || r.members.dormant {
		return
	}
	if answer.GetRolledBack() {
		r.added.noteRollback(inquiry.To, marks.Decode(answer.Mark))
	}
	if inquiry.forProof {
		return
	}
	record, _ := DecodeRecord(answer.GetSeatRecord())
	// A bridge with a newer record may hold a seat, and then has more to tell than a mark.
	ahead := record.Epoch == r.members.record.Epoch && record.Entry.compare(r.members.record.Entry) > 0
	r.poll.end(inquiry.To, answer != nil && !ahead)
	if answer == nil {
		return
	}
	r.clock.sampleOutsider(inquiry.To, chain.Stamp(answer.Wall))
	r.cold.noteMark(inquiry.To, marks.Decode(answer.Mark))
	if ahead {
		r.cold.noteMark(inquiry.To, marks.Mark{Epoch: record.Epoch, Term: record.Entry.Term, Index: record.Entry.Index})
		r.compareRecords(inquiry.To, &savepb.Envelope{SeatRecord: answer.SeatRecord})
	}
	r.cold.advance()
}
