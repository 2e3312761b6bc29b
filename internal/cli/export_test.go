package cli

import (
	"context"
	"testing"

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
