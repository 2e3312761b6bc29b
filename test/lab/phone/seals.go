package phone

import (
	"errors"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

const rememberedSeals = 1 << 13

// Seals checks each seal once for all the phones of a process. A real phone brings a processor of its own, and on the
// lab's these checks would cost more than the bridges do.
type Seals struct {
	checker access.Checker
	genuine *lru.Cache[sealed, struct{}]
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
	return &Seals{access.NewChecker(), genuine}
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

func (p *Phone) check(frame *wire.Run) (chain.Run, error) {
	run, err := chain.ParseRun(frame)
	if err != nil {
		return run, err
	}
	p.counters.SignatureChecks++
	if !p.config.Seals.vouch(p.uplink.netmap, frame.Channel, run, frame.Seal) {
		return run, errors.New("a run does not match its seal")
	}
	return run, nil
}
