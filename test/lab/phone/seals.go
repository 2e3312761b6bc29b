package phone

import (
	"errors"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	rememberedSeals = 1 << 13
	// rememberedBytes of pushes are several seconds of a busy shard's.
	rememberedBytes = 4 << 20
)

// Seals decodes each push, and checks each seal, once for all the phones of a process. A real phone brings a processor of its own, and on the
// lab's these checks would cost more than the bridges do.
type Seals struct {
	checker access.Checker
	genuine *lru.Cache[sealed, struct{}]

	mu sync.Mutex
	// pushes are found by all their bytes, so one that differs anywhere is checked anew.
	pushes     map[string]*wire.Frame
	pushBytes  int
	pushedRuns map[*wire.Run]*chain.Run
}

// sealed is all that a seal's verdict depends on, within one network.
type sealed struct {
	channel, signature, proof string
	signer, epoch             uint32
	through                   uint64
	hash                      chain.Hash
}

// NewSeals returns a checker for the phones of one network.
func NewSeals() *Seals {
	// It fails only for a size under 1.
	genuine, _ := lru.New[sealed, struct{}](rememberedSeals)
	return &Seals{checker: access.NewChecker(), genuine: genuine, pushes: map[string]*wire.Frame{}, pushedRuns: map[*wire.Run]*chain.Run{}}
}

// decode returns a frame that must not be changed.
func (s *Seals) decode(body []byte) (*wire.Frame, error) {
	if s == nil {
		return decode(body)
	}
	s.mu.Lock()
	frame := s.pushes[string(body)]
	s.mu.Unlock()
	if frame != nil {
		return frame, nil
	}
	frame, err := decode(body)
	if err != nil || frame.GetRun() == nil {
		return frame, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.pushBytes > rememberedBytes {
		clear(s.pushes)
		clear(s.pushedRuns)
		s.pushBytes = 0
	}
	s.pushes[string(body)], s.pushedRuns[frame.GetRun()], s.pushBytes = frame, nil, s.pushBytes+len(body)
	return frame, nil
}

func (s *Seals) vouch(m *netmap.Map, channel string, run chain.Run, seal *wire.Seal) bool {
	key := sealed{channel, string(seal.GetSignature()), string(seal.GetProof()), seal.GetSigner(), seal.GetEpoch(), run.Through(), run.Hash()}
	if s.genuine.Contains(key) {
		return true
	}
	if !s.checker.Seal(m, channel, run, seal) {
		return false
	}
	s.genuine.Add(key, struct{}{})
	return true
}

func (s *Seals) check(m *netmap.Map, frame *wire.Run) (chain.Run, error) {
	s.mu.Lock()
	checked, shared := s.pushedRuns[frame]
	s.mu.Unlock()
	if checked != nil {
		return *checked, nil
	}
	run, err := chain.ParseRun(frame)
	if err != nil {
		return run, err
	}
	if !s.vouch(m, frame.Channel, run, frame.Seal) {
		return run, errors.New("a run does not match its seal")
	}
	if shared {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.pushedRuns[frame] = new(run)
	}
	return run, nil
}

func (p *Phone) check(frame *wire.Run) (chain.Run, error) {
	p.counters.SignatureChecks++
	return p.config.Seals.check(p.uplink.netmap, frame)
}
