package operate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/bridge"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// purgeTime is the longest that a bridge takes to get deleted text off its disk.
const purgeTime = 5 * time.Minute

var errReseated = errors.New("it has been given a seat again")

// ReplaceBridge gives all of a bridge's seats to another, and retires its key. A retired bridge cannot
// run, so one that answers first gets the time to delete its copy of the messages.
func (n *Network) ReplaceBridge(ctx context.Context, old, successor string, say func(string)) error {
	if old == successor {
		return fmt.Errorf("%q cannot replace itself", old)
	}
	opened := n.Map
	survey, err := n.Survey(ctx, "")
	if err != nil {
		return err
	}
	if err := checkNamed(n.Map, old); err != nil {
		if len(n.Map.ShardsOf(successor)) > 0 {
			err = fmt.Errorf("%w\nif an earlier replace has retired it, its seats go on moving: `shardline network check --wait 5m` says when they have", err)
		}
		return n.withNewsSince(opened, err)
	}
	held := survey.InForce(n.Map)
	if err := checkSuccessor(held, *held.Named(old), successor); err != nil {
		return n.withNewsSince(opened, err)
	}
	if len(held.ShardsOf(old)) == 0 && n.givenToAnother(opened, *n.Map.Named(old), successor) {
		return n.withNewsSince(opened, fmt.Errorf("nothing was changed: %q is already being replaced, and not by %q: finish that with its successor, or with `network remove`", old, successor))
	}
	deleted := false
	if survey.Of(old).Status == nil {
		err = n.Change(ctx, Replace(old, successor), say)
	} else {
		deleted, err = n.replaceRunning(ctx, survey, *n.Map.Named(old), successor, say)
	}
	if err == nil && !deleted {
		survey.adviseOnRetiring(n.Map, old, say)
	}
	return err
}

// RemoveBridge retires the key of a bridge that has no seats.
func (n *Network) RemoveBridge(ctx context.Context, name string, say func(string)) error {
	before, err := n.change(ctx, Remove(name), say)
	if err == nil && !before.Of(name).emptied {
		before.adviseOnRetiring(n.Map, name, say)
	}
	return err
}

// checkSuccessor fails if the map says that all of a bridge's seats have been given to another successor, which it still lists.
func checkSuccessor(m *netmap.Map, old netmap.Bridge, successor string) error {
	if first := m.WithKey(m.Successors[old.Key]); first != nil && first.Name != successor && len(m.ShardsOf(old.Name)) == 0 {
		return fmt.Errorf("nothing was changed: %q is already being replaced by %q: finish that, or run `network remove %[1]s`", old.Name, first.Name)
	}
	return nil
}

// givenToAnother reports whether an earlier replace has taken a bridge's seats, and the successor has none of them.
// That replace may have named no successor, or healing may have chosen another.
func (n *Network) givenToAnother(opened *netmap.Map, old netmap.Bridge, successor string) bool {
	had := opened.ShardsOf(old.Name)
	// Healing may have given it seats of which the folder knows nothing.
	inherited := func(shard uint32) bool { return len(had) == 0 || slices.Contains(had, shard) }
	return n.Map.IsLeaving(old.Key) && !slices.ContainsFunc(n.Map.ShardsOf(successor), inherited)
}

func (n *Network) replaceRunning(ctx context.Context, survey Survey, old netmap.Bridge, successor string, say func(string)) (deleted bool, err error) {
	seated := len(survey.InForce(n.Map).ShardsOf(old.Name)) > 0
	if err = checkNamed(n.Map, successor); err == nil && (seated || !n.Map.IsLeaving(old.Key)) {
		err = n.Change(ctx, func(m *netmap.Map) error {
			if seated && len(m.ShardsOf(old.Name)) == 0 {
				return fmt.Errorf("nothing was changed: %q has just lost its seats", old.Name)
			}
			return cmp.Or(checkSameBridge(m, old), moveAll(old.Name, successor)(m))
		}, say)
	}
	if err == nil && !seated {
		err = n.FinishMoves(ctx, say)
	}
	if err != nil {
		return false, err
	}
	if survey, err = n.Survey(ctx, ""); err == nil {
		err = n.Settle(ctx, survey, say)
	}
	// The key may have been retired meanwhile, by an operator who cannot wait.
	if err == nil && n.Map.WithKey(old.Key) != nil {
		say(fmt.Sprintf("waiting for %s to delete its copy", old.Name))
		if deleted, err = n.awaitDeletion(ctx, old, say); err == nil && n.Map.WithKey(old.Key) != nil {
			err = n.Change(ctx, func(m *netmap.Map) error { return cmp.Or(checkSameBridge(m, old), Remove(old.Name)(m)) }, say)
		}
	}
	if errors.Is(err, errReseated) && n.Map.IsLeaving(old.Key) {
		// A leader that lacked the map has done that, or one of an earlier release.
		say(fmt.Sprintf("healing has given %s a seat again", old.Name))
		if survey, err = n.Survey(ctx, ""); err == nil {
			return n.replaceRunning(ctx, survey, old, successor, say)
		}
	}
	if err != nil {
		return false, fmt.Errorf("the seats have moved, and %s is not yet retired, so repeat the command: %w", old.Name, err)
	}
	return deleted, nil
}

// checkSameBridge fails if a merge has given a bridge's name to another since the command began.
func checkSameBridge(m *netmap.Map, meant netmap.Bridge) error {
	if named := m.Named(meant.Name); named != nil && named.Key != meant.Key {
		return fmt.Errorf("nothing was changed: %q is now the name of another bridge", meant.Name)
	}
	return nil
}

// awaitDeletion waits for as long as a bridge without seats has text that it is going to delete, or copies to sift.
func (n *Network) awaitDeletion(ctx context.Context, old netmap.Bridge, say func(string)) (deleted bool, err error) {
	explained := false
	for deadline := time.Now().Add(purgeTime); time.Now().Before(deadline); time.Sleep(pollTime) {
		survey, err := n.visitAll(ctx, []netmap.Bridge{old}, visit{publish: true})
		if err != nil || survey[0].Status == nil || survey[0].Status.Copies == nil {
			return false, errors.Join(err, n.learnFrom(survey))
		}
		status := survey[0].Status
		if slices.ContainsFunc(status.Shards, func(seat bridge.ShardStatus) bool { return seat.Cleared && !seat.Leaving }) {
			return false, cmp.Or(n.learnFrom(survey), errReseated)
		}
		if shards := slices.Sorted(maps.Keys(status.Unvouched)); len(shards) > 0 && !explained {
			explained = true
			say(fmt.Sprintf("%s keeps shard %d until all three holders confirm its messages, which one before 0.8.2 cannot do; "+
				"it is retired in %v anyway: %s", old.Name, shards[0], time.Until(deadline).Round(time.Second), status.Unvouched[shards[0]]))
		}
		busy := status.Purging || survey.Sifting()
		for shard, held := range status.Copies {
			stays := held.Restored || slices.Contains(status.Kept, shard)
			busy = busy || !stays && int(shard) < len(n.Map.Shards) && n.Map.Shards[shard].Settled() && n.Map.Shards[shard].Epoch == held.Epoch
		}
		if !busy {
			return len(status.Copies) == 0 && survey[0].emptied, nil
		}
	}
	return false, nil
}
