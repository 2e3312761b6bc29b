package replica

import (
	"fmt"
	"slices"

	"github.com/shardline/shardline/internal/home/marks"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// addedTicks is for how long a bridge that is new in the map is heeded after its first answer.
const addedTicks = 300

// proofTicks are the times within that at which it is asked again, since its feed may show it the rollback only after its answer.
var proofTicks = []int{10, 30, 100, 250}

const keptTerms = 16

// Stop is an added bridge's word that an epoch was rolled back. The zero value is none.
type Stop struct {
	By    identity.Key
	Epoch uint32
}

type addedBridge struct {
	key identity.Key
	// ticks have passed since its first answer.
	ticks int
}

// addedBridges makes up for a cold start whose map had gone back too, and so lacked some of the bridges with marks.
// It asks each bridge that a later map adds. One that shows a rollback stops the seat, even if that has been cleared meanwhile.
type addedBridges struct {
	pace    *pace
	disk    *disk
	raft    *consensus
	members *membership
	history *history
	poll    *poll
	cold    *coldStart
	roll    *rollCall
	out     *Output

	heeded []addedBridge
	stop   Stop
	// terms has a mark of each of the first terms since the cold start. A later one can begin past the entry that was lost.
	terms []marks.Mark
}

// noteMap takes the bridges of the map before the present one.
func (ab *addedBridges) noteMap(before []netmap.Bridge) {
	if ab.cold.phase == warm {
		return
	}
	known := len(ab.heeded)
	for _, bridge := range ab.members.layout.Bridges {
		if !slices.ContainsFunc(before, func(listed netmap.Bridge) bool { return listed.Key == bridge.Key }) {
			ab.heeded = append(ab.heeded, addedBridge{key: bridge.Key})
		}
	}
	if len(ab.heeded) > known && ab.roll.calling {
		ab.roll.forgetAnswers()
		ab.cold.beginPoll()
	}
}

// noteRollback takes a bridge's word that the epoch of its mark was rolled back.
func (ab *addedBridges) noteRollback(from identity.Key, mark marks.Mark) {
	if ab.obstacle() == "" && slices.ContainsFunc(ab.heeded, func(b addedBridge) bool { return b.key == from }) {
		ab.stop = Stop{By: from, Epoch: mark.Epoch}
		ab.out.Stop = new(ab.stop)
	}
}

func (ab *addedBridges) noteTerm() {
	if end, n := ab.history.end().Mark, len(ab.terms); ab.cold.phase == warm {
		ab.terms = append(ab.terms[:0], end)
	} else if n == 0 || n < keptTerms && ab.terms[n-1].Term != end.Term {
		ab.terms = append(ab.terms, end)
	}
}

func (ab *addedBridges) tick() {
	ab.noteTerm()
	ab.heeded = slices.DeleteFunc(ab.heeded, func(b addedBridge) bool { return b.ticks > addedTicks || ab.name(b.key) == "" })
	for i, bridge := range ab.heeded {
		key := bridge.key
		if ab.poll.ask(key); bridge.ticks > 0 || ab.poll.asked[key].answered {
			ab.heeded[i].ticks++
		}
		if slices.Contains(proofTicks, bridge.ticks) {
			ab.poll.askForProof(key)
		}
		mark := ab.cold.told[key]
		if ab.raft.node == nil || mark.Epoch != ab.members.layout.Epoch {
			continue
		}
		if ab.obstacle() == "" && (mark.Contradicts(ab.history.end().Mark) || slices.ContainsFunc(ab.terms, mark.Contradicts)) {
			ab.noteRollback(key, mark)
			ab.out.Undone = append(ab.out.Undone, mark)
		}
		if ab.obstacle() != "" || ab.fallsShortOf(mark) {
			ab.roll.begin()
			ab.cold.noteMark(key, mark)
		}
	}
}

// fallsShortOf reports whether this seat lacks a marked entry that no leader is about to bring. The roll call then decides.
func (ab *addedBridges) fallsShortOf(mark marks.Mark) bool {
	return ab.raft.leads() && (ab.disk.tail.Term < mark.Term || ab.disk.tail.Index < mark.Index)
}

// obstacle says what the seat must wait for, if anything. Removing the bridge takes its word back.
func (ab *addedBridges) obstacle() string {
	name := ab.name(ab.stop.By)
	if name == "" || ab.stop.Epoch != ab.members.layout.Epoch {
		return ""
	}
	return fmt.Sprintf("%sits hosts have gone back to old copies, from before %s was added, and it has gone on without messages that it had saved, so force the shard",
		WaitingForOperator, name)
}

// name returns "" for a bridge that the map lacks.
func (ab *addedBridges) name(key identity.Key) string {
	for _, bridge := range ab.members.layout.Bridges {
		if bridge.Key == key {
			return bridge.Name
		}
	}
	return ""
}
