package operate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/netmap"
)

// intent is what a command wants of the bridges. It cannot be told from the draft, which an old folder may find unchanged.
type intent int

const (
	// deciding needs a quorum, before the change and after it.
	deciding intent = iota
	// listing only says where bridges are, or records what the shards have done. That must work with most bridges down,
	// since it is how they are brought back.
	listing
)

// Change signs and publishes a change, unless that could stall a shard or be lost with one disk,
// and waits until each bridge that gains a seat is cleared. It tells say how it is getting on.
func (n *Network) Change(ctx context.Context, edit Edit, say func(string)) error {
	_, err := n.change(ctx, edit, say)
	return err
}

// change also returns the survey by which it has decided.
func (n *Network) change(ctx context.Context, edit Edit, say func(string)) (Survey, error) {
	opened := n.Map
	before, moves, err := n.amend(ctx, deciding, edit, say)
	for began := time.Now(); n.Map == opened && time.Since(began) < patienceWith(err); {
		time.Sleep(pollTime)
		before, moves, err = n.amend(ctx, deciding, edit, say)
	}
	if err != nil {
		return nil, err
	}
	return before, n.awaitMoves(ctx, before, moves, say)
}

// patienceWith returns how long a change is tried again after a refusal, which may pass by itself.
func patienceWith(refusal error) time.Duration {
	switch {
	case errors.Is(refusal, errUnsound):
		return GraceTime
	case errors.Is(refusal, errSifting):
		return siftingWait
	}
	return 0
}

// List is Change for an edit that only adds bridges or says where they are, however few answer.
func (n *Network) List(ctx context.Context, edit Edit, say func(string)) error {
	_, _, err := n.amend(ctx, listing, edit, say)
	return err
}

// amend makes a change while the bridges are reserved.
func (n *Network) amend(ctx context.Context, meant intent, edit Edit, say func(string)) (before Survey, moves []Move, err error) {
	opened := n.Map
	before, release, err := n.reserve(ctx)
	if err != nil {
		return nil, nil, err
	}
	defer release()
	held := before.InForce(n.Map)
	draft, err := n.Preview(before, seen(before.newlyWhole(held), held.Version, edit))
	if err == nil {
		moves = requestsIn(held, draft)
		err = n.checkChange(ctx, meant, before, draft, moves)
	}
	if err != nil {
		return nil, nil, n.withNewsSince(opened, err)
	}
	return before, moves, n.announce(ctx, meant, before, draft, say)
}

// withNewsSince adds to a refusal that the operator went by an older map, if that is so.
func (n *Network) withNewsSince(opened *netmap.Map, refusal error) error {
	if n.Map == opened {
		return refusal
	}
	return fmt.Errorf("%w\nanother command has changed the map: see `shardline network show`, and decide again", refusal)
}

// announce signs a draft and hands it out. The folder keeps it only once a bridge has, so that a command which fails
// leaves nothing behind to take effect later. A list of hosts is kept at once, since the bridges may have to be started with it.
func (n *Network) announce(ctx context.Context, meant intent, before Survey, draft *netmap.Map, say func(string)) error {
	old := n.Map
	signed, err := n.signed(draft)
	if err == nil && meant == listing {
		err = n.Learn(signed)
	}
	if err != nil {
		return err
	}
	after, err := (&Network{Dir: n.Dir, Map: signed}).visitAll(ctx, signed.Bridges, visit{publish: true})
	if err != nil {
		return err
	}
	switch taken := after.tellHolders(signed, say) > 0; {
	case !taken && meant == listing && n.Unstored == nil:
		return errors.New("the change is signed and not yet in effect: run `shardline network publish` once a bridge answers")
	case !taken:
		return errors.New("no bridge has confirmed the change: see `shardline status`, and repeat the command")
	}
	if err := cmp.Or(n.Learn(signed), n.learnFrom(after)); err != nil || meant == listing {
		return err
	}
	return checkLasting(before, after, old, signed)
}

// checkLasting fails if one lost disk could undo a change. Any one bridge with frozen notes is left out of the count.
// Leaving them all out would fail every change where all notes are read-only.
func checkLasting(before, after Survey, old, signed *netmap.Map) error {
	const advice = "so it is in effect only where it has reached, and one lost disk could undo it: run `shardline network publish` once the others answer"
	keeps := func(name string) bool { return after.hasTaken(signed, name) && !after.Of(name).notesBehind }
	if before.checkQuorum(old, keeps) != nil {
		return errors.New("too few bridges have taken the change, " + advice)
	}
	for _, report := range after {
		if report.notesFrozen && before.checkQuorum(old, func(name string) bool { return name != report.Name && keeps(name) }) != nil {
			return fmt.Errorf("the change rests on %s, whose read-only notes keep an older map, %s", report.Name, advice)
		}
	}
	return nil
}

func (s Survey) hasTaken(m *netmap.Map, name string) bool {
	return s.answers(name) && s.Of(name).Status.MapVersion >= m.Version
}

// Unkept says why a bridge does not hold a map in a way that outlasts its data folder, or returns "".
func (s Survey) Unkept(m *netmap.Map, name string) string {
	if s.Of(name).notesBehind {
		return name + " cannot put the map in its notes, since their volume hangs or fails"
	}
	return s.Absent(m, name)
}

// tellHolders says which bridges have taken a new map, and counts them.
func (s Survey) tellHolders(m *netmap.Map, say func(string)) (holders int) {
	for _, bridge := range m.Bridges {
		taken := s.hasTaken(m, bridge.Name)
		if taken {
			holders++
		}
		if !taken || s.Of(bridge.Name).notesBehind {
			say(s.Unkept(m, bridge.Name))
		}
	}
	say(fmt.Sprintf("signed map version %d; %d of %d bridges hold it", m.Version, holders, len(s)))
	if holders < len(s) {
		say(fmt.Sprintf("the others get it from those that do, or start them with a copy of %s", MapFile))
	}
	return holders
}

// Publish merges the folder's map with those of the bridges, hands it to them all, and reports on them once they hold it.
func (n *Network) Publish(ctx context.Context) (Survey, error) {
	if _, err := n.Survey(ctx, ""); err != nil {
		return nil, err
	}
	// A bridge that must store the map and wait for fellows that it cannot reach has little of a visit left.
	const visits = 3
	for visit := 1; ; visit++ {
		survey, err := n.handOut(ctx)
		if err != nil || visit == visits || !slices.ContainsFunc(survey, func(r Report) bool { return r.late }) {
			return survey, err
		}
	}
}

func (n *Network) handOut(ctx context.Context) (Survey, error) {
	survey, err := n.visitAll(ctx, n.Map.Bridges, visit{publish: true})
	return survey, cmp.Or(err, n.learnFrom(survey))
}

func (n *Network) checkChange(ctx context.Context, meant intent, survey Survey, draft *netmap.Map, moves []Move) error {
	held := survey.InForce(n.Map)
	if err := cmp.Or(n.checkIssuers(draft), checkMoves(held, survey, moves), n.checkKept(survey, moves), checkRetirements(held, draft, survey),
		survey.checkNoneStranded(held, draft), checkCapacity(held, draft)); err != nil {
		return err
	}
	// A list that this folder has already says nothing to bridges that may have a later one.
	saysNothing := slices.Equal(draft.Bridges, n.Map.Bridges) && slices.Equal(draft.Shards, n.Map.Shards)
	if err := survey.checkQuorum(n.Map, survey.answers); err != nil && (meant == deciding || saysNothing) {
		for _, report := range survey {
			if report.Status == nil {
				err = errors.Join(err, errors.New(survey.Absent(n.Map, report.Name)))
			}
		}
		return fmt.Errorf("nothing was changed: %w", err)
	}
	return n.checkAddresses(ctx, survey, draft)
}

// checkIssuers keeps a mistyped key from shutting every user out.
func (n *Network) checkIssuers(draft *netmap.Map) error {
	if len(draft.Issuers) == 0 {
		return errors.New("nothing was changed: every issuer has been dropped, so first name one with `shardline network set --issuer`")
	}
	_, err := (&Network{Dir: n.Dir, Map: draft}).issuer()
	if err == nil || errors.Is(err, fs.ErrNotExist) || slices.Equal(draft.Issuers, n.Map.Issuers) {
		return nil
	}
	return fmt.Errorf("nothing was changed: to drop this folder's own issuer, first replace its file or move it away: %w", err)
}

// checkCapacity lets a change pass that leaves the limits alone, if healing or a merge had already overloaded a bridge.
func checkCapacity(held, draft *netmap.Map) error {
	sameLimits := draft.Limits.ShardPeers == held.Limits.ShardPeers && draft.Limits.BridgeLinks == held.Limits.BridgeLinks
	excused := sameLimits && held.CheckCapacity() != nil
	if err := draft.CheckCapacity(); err != nil && !excused {
		return fmt.Errorf("nothing was changed: %w", err)
	}
	return nil
}

// checkAddresses keeps a mistyped address from cutting a running bridge off.
func (n *Network) checkAddresses(ctx context.Context, survey Survey, draft *netmap.Map) error {
	readdressed := slices.DeleteFunc(slices.Clone(draft.Bridges), func(b netmap.Bridge) bool {
		return survey.Of(b.Name).Status == nil || n.Map.Named(b.Name).Address == b.Address
	})
	reports, err := n.visitAll(ctx, readdressed, visit{})
	for _, report := range reports {
		if err == nil && report.Status == nil {
			err = fmt.Errorf("nothing was changed: %s is running, and not at the new address (stop it first if it is to move): %s",
				report.Name, report.Error)
		}
	}
	return err
}
