package operate

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/shardline/shardline/internal/proto/netmap"
)

// A restore can take every bridge back to before an erasure or a revocation, so the folder notes both, and gives them again.

// CheckNotes fails if the folder has noted an erasure or a revocation that it can no longer read.
func (n *Network) CheckNotes() error {
	_, err := n.readErasures()
	if err = errors.Join(err, n.checkRevocations()); err != nil {
		return fmt.Errorf("nothing was changed: a force could bring back an erased user's messages or a revoked grant:\n%w", err)
	}
	return nil
}

// reinstateBefore gives the notes to the survivors of a force that has yet to be signed, since no shard goes on without its survivor.
func (n *Network) reinstateBefore(ctx context.Context, draft *netmap.Map) error {
	if err := n.CheckNotes(); err != nil {
		return err
	}
	survivors := make([]string, len(draft.Shards))
	for _, shard := range forcedBy(draft) {
		survivors[shard] = draft.Shards[shard].Survivor
	}
	if err := errors.Join(n.reinstate(ctx, draft, survivors, survivors), n.excuseErasures(draft)); err != nil {
		return fmt.Errorf("the force has not begun, so repeat it:\n%w", err)
	}
	return nil
}

// ReinstateAfter gives the notes to the leaders, in case a force was run from another folder or the hosts have gone back.
// Each revocation costs a bridge a write, so once the map has recorded the forces, one leader gets those and passes them on.
func (n *Network) ReinstateAfter(ctx context.Context, survey Survey) error {
	var leaders, revokers []string
	_, noKey := n.networkKey()
	for number, shard := range n.Map.Shards {
		leaders = append(leaders, survey.Leader(n.Map, uint32(number)))
		if noKey == nil && leaders[number] != "" && (shard.Epoch > 0 && !shard.Begun() || len(revokers) == 0) {
			revokers = append(revokers, leaders[number])
		}
	}
	failures := errors.Join(n.checkRevocations(), n.reinstate(ctx, n.Map, leaders, revokers))
	if err := n.eraseAgain(ctx, survey); err != nil {
		failures = errors.Join(failures, fmt.Errorf("not all of this folder's erased messages were checked, and a rollback can bring those back: %w", err))
	}
	return failures
}

// reinstate takes a bridge or "" for each shard's erasures, and any bridges for the revocations.
func (n *Network) reinstate(ctx context.Context, m *netmap.Map, erasers, revokers []string) (failures error) {
	for _, bridge := range m.Bridges {
		if !slices.Contains(revokers, bridge.Name) {
			continue
		}
		if err := n.RepeatRevocations(ctx, bridge); err != nil {
			failures = errors.Join(failures, fmt.Errorf("%s has not taken this folder's revocations, without which a force can let revoked users back in: %w", bridge.Name, err))
		}
	}
	if err := n.GiveErasures(ctx, m, func(shard uint32) string { return erasers[shard] }); err != nil {
		failures = errors.Join(failures, fmt.Errorf("not all of this folder's erasures were given, without which a force can bring erased messages back: %w", err))
	}
	return failures
}
