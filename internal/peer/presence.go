package peer

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/shardline/shardline/internal/peer/uplink"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/wire"
)

var errNoPresence = errors.New("the peer's bridge cannot tell who is online yet: upgrade all the bridges")

// Presence asks the peer's bridge which of some users are online. It gives up after patience.
func (p *Peer) Presence(ctx context.Context, users []string, patience time.Duration) (answer *wire.Present, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(p.hub.Context(), func() { cancel(ErrClosed) })()
	madeAt, deadline := p.Moment(), time.Now().Add(patience)
	mayAsk := func(g *access.Grant, _ string) bool { return g.Presence }
	err = p.persist(ctx, patience, mayAsk, func(wait *uplink.ReadWait, standby bool) error {
		if denial := p.denialOfReads(madeAt, false); denial != nil {
			return denial
		}
		r, err := p.sendQuestion(standby, func(id uint64) wire.Message { return &wire.Read{Id: id, Presence: &wire.Presence{Users: users}} })
		if err != nil {
			return err
		}
		defer p.stopRead(r, context.Canceled)
		err = p.await(ctx, r, wait, wire.PresenceTime+time.Second, time.Until(deadline), func() bool { answer = r.present; return answer != nil })
		if errors.Is(err, io.EOF) {
			return errNoPresence
		}
		return err
	})
	return answer, err
}
