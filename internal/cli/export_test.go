package cli

import (
	"bufio"
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/proto/chain"
)

func TestAnExportWithAGapFails(t *testing.T) {
	for _, event := range []shardline.TailEvent{{Kind: shardline.EventExpired}, {Kind: shardline.EventReset}} {
		ctx, fail := context.WithCancelCause(t.Context())
		if (&export{fail: fail}).notice(event); ctx.Err() == nil {
			t.Errorf("it goes on to its end line after %+v", event)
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

func TestAnExportFailsIfAPrefixsRetentionLeavesAGapInAChannel(t *testing.T) {
	post := func(seq uint64) shardline.TailEvent {
		id := chain.NewID(chain.Stamp(seq), 0, 0, seq)
		return shardline.TailEvent{Kind: shardline.EventMessage, Message: shardline.Message{Channel: "dm/a", ID: id, Seq: seq}}
	}
	expired := shardline.TailEvent{Kind: shardline.EventExpired, OwnRetention: true, Through: post(3).Message.ID}
	for name, c := range map[string]struct {
		events []shardline.TailEvent
		whole  bool
	}{
		"at its start":  {[]shardline.TailEvent{expired, post(4)}, true},
		"in its middle": {[]shardline.TailEvent{post(1), expired, post(4)}, false},
		"at its end":    {[]shardline.TailEvent{post(1), expired}, false},
	} {
		var out strings.Builder
		ctx, fail := context.WithCancelCause(t.Context())
		e := &export{fail: fail, out: printer{Writer: bufio.NewWriter(&out), asJSON: true}, runs: channelRuns{
			heads:        func([]string) ([]shardline.Head, error) { return []shardline.Head{{Channel: "dm/a", Seq: 4}}, nil },
			expiredAfter: func(_ string, id shardline.ID) (bool, error) { return id.Seq() < 3, nil },
		}}
		err := e.run(func(yield func(shardline.TailEvent, error) bool) {
			for _, event := range append(c.events, shardline.TailEvent{Kind: shardline.EventCaughtUp}) {
				if !yield(event, context.Cause(ctx)) {
					return
				}
			}
		}, "")
		if fail(nil); (err == nil) != c.whole || strings.Contains(out.String(), `"end":true`) != c.whole {
			t.Errorf("with a gap %s, it ends with %v, after %s", name, err, &out)
		}
	}
}
