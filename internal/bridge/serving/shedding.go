package serving

import (
	"sync"
	"time"

	"github.com/shardline/shardline/internal/home/intake"
	"github.com/shardline/shardline/internal/proto/wire"
)

// shedding lets the links' goroutines share an intake.Shedding. Its lock also guards their passes.
type shedding struct {
	mu   sync.Mutex
	core intake.Shedding
}

func (s *shedding) setCongested(now time.Duration, congested bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.core.SetCongested(now, congested)
}

func (s *shedding) judge(now time.Duration, pass *intake.Pass) *wire.Problem {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.core.Judge(now, pass)
}
