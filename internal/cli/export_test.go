package cli

import (
	"bufio"
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardline/shardline"
)

func TestAnExportWithAGapFails(t *testing.T) {
	for _, kind := range []shardline.EventKind{shardline.EventExpired, shardline.EventReset} {
		ctx, fail := context.WithCancelCause(t.Context())
		if (&export{fail: fail}).notice(shardline.TailEvent{Kind: kind}); ctx.Err() == nil {
			t.Errorf("it goes on to its end line after %s", kind)
		}
	}
}

func TestAnExportGoesOnPastWhatAForceHasGivenUp(t *testing.T) {
	ctx, fail := context.WithCancelCause(t.Context())
	defer fail(nil)
	if (&export{fail: fail}).notice(shardline.TailEvent{Kind: shardline.EventExpired, GivenUp: true}); ctx.Err() != nil {
		t.Error(context.Cause(ctx))
	}
}

type pager struct{ pause time.Duration }

func (p pager) Write(text []byte) (int, error) {
	time.Sleep(p.pause)
	return len(text), nil
}

func TestAnExportBlamesAShardOnlyForTheTimeThatItHasWaited(t *testing.T) {
	for _, c := range []struct{ output, shard time.Duration }{{output: 2 * exportPatience}, {shard: exportPatience * 2 / 3}} {
		synctest.Test(t, func(t *testing.T) {
			ctx, fail := context.WithCancelCause(t.Context())
			e := &export{out: newPrinter(true), fail: fail}
			e.out.Writer = bufio.NewWriterSize(pager{c.output}, 1)
			err := e.run(func(yield func(shardline.TailEvent, error) bool) {
				for _, kind := range []shardline.EventKind{shardline.EventStalled, shardline.EventMessage, shardline.EventResumed, shardline.EventCaughtUp} {
					if time.Sleep(c.shard); !yield(shardline.TailEvent{Kind: kind, Err: shardline.ErrUnavailable}, context.Cause(ctx)) {
						return
					}
				}
			}, "")
			if (err != nil) != (c.shard > 0) {
				t.Errorf("with waits of %+v: %v", c, err)
			}
		})
	}
}
