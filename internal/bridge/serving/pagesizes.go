package serving

import (
	"sync"
	"time"

	"github.com/shardline/shardline/internal/bridge/feed"
	"github.com/shardline/shardline/internal/proto/keyed"
)

// A page of twice the size of one that came within quickPage would still come in time. One that took slowPage hardly has.
const quickPage, slowPage = feed.CallTime * 2 / 5, 2 * quickPage

// pageSizes learns how large a page of changes each seat can bring within a call. Over a narrow link, the largest would never arrive.
type pageSizes struct {
	mu sync.Mutex
	// bySeat has those that are over keyed.PageBytes.
	bySeat map[string]int
}

func (p *pageSizes) fit(seat string, wanted int) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return min(wanted, max(p.bySeat[seat], keyed.PageBytes))
}

// note takes 0 bytes for a call that has failed.
func (p *pageSizes) note(seat string, bytes int, took time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.bySeat == nil {
		p.bySeat = map[string]int{}
	}
	if took >= slowPage {
		delete(p.bySeat, seat)
	} else if took < quickPage && bytes >= keyed.PageBytes {
		p.bySeat[seat] = max(p.bySeat[seat], 2*bytes)
	}
}
