package netcli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/shardline/shardline/internal/cli"
	"github.com/shardline/shardline/internal/cli/operate"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/expiry"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// retentionChange gives some channels a retention of their own, or lifts that if keep is 0.
type retentionChange struct {
	expiry.Scope
	keep     time.Duration
	accepted bool
	// toll says how much it would delete.
	toll string
}

func describeScope(scope expiry.Scope) string {
	if scope.Prefix {
		return fmt.Sprintf("the channels under %q", scope.Name)
	}
	return fmt.Sprintf("the channel %q", scope.Name)
}

func (r *retentionChange) prepare(ctx context.Context, network *operate.Network) error {
	if r.keep < 0 || r.keep%time.Second != 0 {
		return errors.New("--retention must be whole seconds, or 0 to lift it")
	} else if r.keep == 0 {
		return nil
	} else if err := chain.CheckChannel(r.Name); err != nil {
		return err
	}
	messages, whole, err := network.CountExpiring(ctx, r.Scope, time.Now().Add(-r.keep))
	if r.toll = fmt.Sprint(messages, " messages"); !whole {
		r.toll = fmt.Sprintf("at least %s (not every shard has counted all of its own)", r.toll)
	}
	return err
}

func (r *retentionChange) edit(m *netmap.Map) error {
	before, seconds := m.RetentionOver(r.Scope), int64(r.keep/time.Second)
	if m.Retentions = m.Retentions.Without(r.Scope); seconds == 0 {
		return nil
	}
	if wider := m.RetentionOver(r.Scope); wider > 0 && wider <= seconds {
		return fmt.Errorf("nothing was changed: the network or a wider prefix already keeps those messages for only %v, and a retention here can only be shorter",
			time.Duration(wider)*time.Second)
	}
	if m.Retentions = append(m.Retentions, netmap.Retention{Scope: r.Scope, Seconds: seconds}); before > 0 && before <= seconds {
		return nil
	}
	deletes := fmt.Sprintf("%s from %s now, and from then on each that is older than %v, for good", r.toll, describeScope(r.Scope), r.keep)
	if !r.accepted {
		return fmt.Errorf("nothing was changed: this would delete %s; repeat it with --yes", deletes)
	}
	say("this deletes " + deletes)
	return nil
}

func showRetentions(t cli.Table, all netmap.Retentions) {
	if len(all) > 0 {
		t.Row()
		t.Row("RETENTION FOR", "NAME", "KEEPS")
	}
	for _, r := range all {
		t.Row(map[bool]string{true: "prefix", false: "channel"}[r.Prefix], r.Name, time.Duration(r.Seconds)*time.Second)
	}
}
