package serving

import (
	"maps"
	"slices"
	"sync"
	"time"
)

const (
	// patientGap is the least time between the turns of patient writes.
	patientGap = 100 * time.Millisecond
	// patientPerTurn keeps a turn as short as that of one busy link.
	patientPerTurn = 64
)

// patientSenders are the links whose only send is a patient write. They share their turn, and so its
// check of signatures and its write to each trunk.
type patientSenders struct {
	mu      sync.Mutex
	waiting map[sender]bool
	// passedAt is when the last turn began.
	passedAt time.Time
}

func (p *patientSenders) add(from sender, pass func([]sender)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.waiting == nil {
		p.waiting = map[sender]bool{}
		time.AfterFunc(time.Until(p.passedAt.Add(patientGap)), func() {
			for some := range slices.Chunk(p.take(), patientPerTurn) {
				pass(some)
			}
		})
	}
	p.waiting[from] = true
}

func (p *patientSenders) take() []sender {
	p.mu.Lock()
	defer p.mu.Unlock()
	senders := slices.Collect(maps.Keys(p.waiting))
	p.waiting, p.passedAt = nil, time.Now()
	return senders
}

// remove reports whether the link was waiting. The caller then sees to its turn.
func (p *patientSenders) remove(from sender) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	waited := p.waiting[from]
	delete(p.waiting, from)
	return waited
}
