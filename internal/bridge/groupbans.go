package bridge

import (
	"errors"
	"time"

	"github.com/shardline/shardline/internal/bridge/serving"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

// groupBans is the bans as the links between seats see them. Those carry frames one way, so a new one opens
// with the sender's digest, and is not read on until the receiver has fetched what it lacks.
type groupBans struct{ server *serving.Server }

func (g groupBans) Opening() wire.Message {
	return &wire.BanQuery{Digest: g.server.Bans.Digest()}
}

func (g groupBans) Hear(from identity.Key, frame *wire.Frame) error {
	if news := frame.GetMap(); news != "" {
		return g.server.Maps.HearFellowsTrust(news)
	}
	g.server.Bans.Enforce(frame.GetBanAnswer().GetBans())
	opening, other := frame.GetBanQuery(), g.server.Maps.Current().WithKey(from)
	if opening == nil || opening.Digest == 0 || opening.Digest == g.server.Bans.Digest() {
		return nil
	}
	for range 3 {
		if other != nil && g.server.Bans.Fetch(other.Name) {
			return nil
		}
		time.Sleep(serving.CompareGap / 2)
	}
	return errors.New("its revocations cannot be fetched")
}
