package serving

import (
	"sync"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/keyed"
)

const (
	// A link's answers double when it comes back for the rest of one within half of changesTime, and halve when it takes
	// longer than that whole time. So its live messages wait behind one for about that long at most.
	changesTime   = time.Second
	mostDoublings = 3
	// paceLife is how long a link's pace is trusted.
	paceLife = 10 * time.Second
)

// changesPace sizes a link's answers with changes of state. A follower asks once in a round trip, so
// on a fast and long path, pages of one size would carry less than a channel may be written.
type changesPace struct {
	mu        sync.Mutex
	doublings int
	// cursor ends the last answer that was cut, at cutAt, until the link has asked for the rest.
	cursor chain.ID
	cutAt  time.Duration
}

func (p *changesPace) cut(now time.Duration, cursor chain.ID) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.cursor, p.cutAt = cursor, now
}

// fit returns the size for an answer with the changes after a cursor.
func (p *changesPace) fit(now time.Duration, after chain.ID) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch took := now - p.cutAt; {
	case took > paceLife:
		p.doublings = 0
	case after != p.cursor || after.IsZero():
		return keyed.PageBytes << p.doublings
	case took < changesTime/2:
		p.doublings = min(p.doublings+1, mostDoublings)
	case took > changesTime:
		p.doublings = max(p.doublings-1, 0)
	}
	p.cursor = chain.ID{}
	return keyed.PageBytes << p.doublings
}
