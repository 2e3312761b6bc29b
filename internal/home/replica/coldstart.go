package replica

import (
	"fmt"
	"strings"

	"github.com/shardline/shardline/internal/home/marks"
	"github.com/shardline/shardline/internal/proto/identity"
)

const (
	// WaitingForOutsiders begins Status.Waiting while a cold start needs more answers.
	WaitingForOutsiders = "bridges outside the shard to say how far it had come"
	// mostNames is how many of them the status lists.
	mostNames = 5
)

// coldStart guards a roll call that meets another uncleared holder. The two may have been the only ones with a message,
// and may both have gone back. So the seat polls the outsiders for their marks, and then calls the roll again.
// If no holder has a marked entry, it waits for an operator. See journal/marks.md, and rollcall.go in test/model.
type coldStart struct {
	config  *Config
	clock   *clock
	members *membership
	poll    *poll
	roll    *rollCall

	phase coldPhase
	// told has the latest mark that each bridge has given in this roll call, cold or not.
	told map[identity.Key]marks.Mark
	// floor and term cover every answer since the start turned cold.
	floor Position
	term  uint64
	// forced is set while a force's survivor, which is cleared, waits for its first follower.
	forced bool
	// sawUnfounded is set if a round of this roll call has found the epoch not yet begun.
	sawUnfounded bool
}

type coldPhase int

const (
	warm coldPhase = iota
	polling
	secondRound
)

// reset comes with each roll call. This bridge's own mark is taken before the calls, since a later one could be past their answers.
func (cs *coldStart) reset() {
	cs.phase, cs.floor, cs.term, cs.forced, cs.sawUnfounded = warm, Position{}, 0, false, false
	cs.told = map[identity.Key]marks.Mark{cs.members.self: cs.config.Mark()}
}

func (cs *coldStart) noteMark(from identity.Key, mark marks.Mark) {
	cs.told[from] = marks.Later(cs.told[from], mark)
}

// review takes the tally of a whole round of answers. It raises the floor and the term, and returns what to wait for, if anything.
func (cs *coldStart) review(t *tally) string {
	cold := cs.hearHolders()
	if cold && cs.phase == warm {
		// An outsider that was asked earlier could miss the mark of a holder that went back only then.
		cs.beginPoll()
	}
	if cs.phase != warm {
		cs.floor, cs.term = later(cs.floor, t.floor), max(cs.term, t.term)
		t.floor, t.term = cs.floor, cs.term
	}
	unfounded := t.blank && cs.members.layout.Epoch > 0
	cs.sawUnfounded = cs.sawUnfounded || unfounded
	// No entry can have been committed without this seat or the survivor knowing of it.
	nothingToLose := unfounded || cs.sawUnfounded && cs.forced
	if loss := cs.describeLoss(t.best); loss != "" || !cold || cs.phase == secondRound || nothingToLose {
		return loss
	}
	return cs.describePoll()
}

func (cs *coldStart) beginPoll() {
	cs.phase = polling
	cs.poll.begin()
}

// hearHolders notes the marks in their answers, and reports whether one is uncleared.
func (cs *coldStart) hearHolders() (cold bool) {
	// The clock that has excused a holder may be that of a host which was resumed too.
	cs.forced, cold = false, cs.roll.claim.excused != identity.Key{}
	for seat, holder := range cs.members.holders() {
		if answer := cs.roll.answers[seat]; answer != nil && holder != cs.members.self {
			cs.noteMark(holder, marks.Decode(answer.Mark))
			cold, cs.forced = cold || !answer.Cleared, cs.forced || answer.Cleared && answer.Founding
		}
	}
	for _, g := range cs.roll.guests {
		cs.noteMark(g.key, marks.Decode(g.answer.Mark))
	}
	return cold
}

// describeLoss returns "" if the best of the holders' logs reaches every mark. The floor and the term then cover the marks too.
// Only the map's bridges count, so removing one takes its word back.
func (cs *coldStart) describeLoss(best Position) string {
	var latest marks.Mark
	var from string
	for _, bridge := range cs.members.layout.Bridges {
		if mark := cs.told[bridge.Key]; mark.Compare(latest) > 0 {
			latest, from = mark, bridge.Name
		}
	}
	switch epoch := cs.members.layout.Epoch; {
	case latest.Epoch > epoch:
		return fmt.Sprintf("a newer map: %s has seen the shard run in epoch %d", from, latest.Epoch)
	case latest.Epoch < epoch || best.Term >= latest.Term && best.Index >= latest.Index:
		return ""
	}
	return fmt.Sprintf("%sits hosts have gone back to old copies: %s has seen the shard commit %v, and its seats have only %v, so put the latest data back, or force the shard",
		WaitingForOperator, from, latest, marks.Mark{Term: best.Term, Index: best.Index})
}

// missing returns how many more answers make half of the outsiders, and who could give them. A force is how an
// operator goes on without most bridges, so it needs none.
func (cs *coldStart) missing() (int, []string) {
	answered, silent := cs.poll.count()
	if cs.forced {
		return 0, silent
	}
	return (answered+len(silent)+1)/2 - answered, silent
}

func (cs *coldStart) describePoll() string {
	missing, silent := cs.missing()
	if missing <= 0 || cs.poll.age() < stragglerTicks {
		return WaitingForOutsiders
	}
	names := strings.Join(silent[:min(len(silent), mostNames)], ", ")
	if len(silent) > mostNames {
		names += fmt.Sprintf(" and %d others", len(silent)-mostNames)
	}
	return fmt.Sprintf("%s, since two of its seats have started together: start %d of %s, or remove those that are gone for good", WaitingForOutsiders, missing, names)
}

func (cs *coldStart) tick() {
	if cs.roll.calling && cs.phase != warm {
		cs.poll.askTheRest()
		cs.advance()
	}
}

// awaitsUnknown reports whether the shard has a log to lose. Its map may be from before bridges were added, as may those of
// all the bridges that it knows. The added ones get the time of any straggler to dial and bring theirs.
func (cs *coldStart) awaitsUnknown() bool { return cs.floor.Index > 0 && !cs.forced }

// advance begins the second round once half of the outsiders have answered, and the rest have had their time.
func (cs *coldStart) advance() {
	if !cs.roll.calling || cs.phase != polling {
		return
	}
	if missing, silent := cs.missing(); len(silent) == 0 && !cs.awaitsUnknown() || missing <= 0 && cs.poll.age() > stragglerTicks {
		cs.phase, cs.clock.unpolled = secondRound, false
		cs.noteMark(cs.members.self, cs.config.Mark())
		cs.roll.callAgain()
	}
}
