package serving

import (
	"strings"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// keptSeals is more than the channels that move while a crowd returns, in about a megabyte.
const keptSeals = 4096

// pageSeals signs each end of a page once. Those who return together all read up to the same heads.
type pageSeals struct {
	notary access.Notary
	made   *lru.Cache[sealed, *wire.Seal]
}

// sealed is all that a seal says.
type sealed struct {
	channel string
	epoch   uint32
	through uint64
	hash    chain.Hash
}

func newPageSeals(notary access.Notary) pageSeals {
	// It fails only for a size under 1.
	made, _ := lru.New[sealed, *wire.Seal](keptSeals)
	return pageSeals{notary, made}
}

// Seal vouches for the end of a run.
func (p pageSeals) Seal(channel string, epoch uint32, run chain.Run) *wire.Seal {
	key := sealed{channel, epoch, run.Through(), run.Hash()}
	seal, known := p.made.Get(key)
	if !known {
		seal, key.channel = p.notary.Seal(channel, epoch, run), strings.Clone(channel)
		p.made.Add(key, seal)
	}
	return seal
}
