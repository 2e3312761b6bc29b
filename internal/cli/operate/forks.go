package operate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
)

const wayOutOfFork = "run `shardline network reconcile`"

// forked reports whether the bridge holds a map that m can never replace.
func (r Report) forked(m *netmap.Map) bool {
	return r.held != nil && r.held.Signed != m.Signed && !m.Replaces(r.held)
}

// rivals returns the maps that bridges have been shown, and that m does not include.
func (s Survey) rivals(m *netmap.Map) (rivals []*netmap.Map) {
	for _, report := range s {
		rivals = append(rivals, report.rivals...)
	}
	return slices.DeleteFunc(netmap.Tips(rivals...), m.Includes)
}

// harms reports whether going on with m would shut out the peers that hold a rival, use an epoch
// twice, or undo a change of trust or one that keeps more.
func harms(m, rival *netmap.Map) bool {
	for i, shard := range rival.Shards {
		if m.Shards[i].ClashesWith(shard) {
			return true
		}
	}
	return rival.Version >= m.Version || m.TrustsAny(rival.Retired) || m.Heeding(rival) != m ||
		slices.ContainsFunc(rival.Heeding(m).Issuers, func(key identity.Key) bool { return !slices.Contains(m.Issuers, key) }) ||
		slices.ContainsFunc(settingsThatDiffer(m, rival), func(name string) bool { return name != "limits" })
}

// rivalNotes describes either the rivals that harm m, or the others.
func (s Survey) rivalNotes(m *netmap.Map, harmful bool) (notes []string) {
	for _, rival := range s.rivals(m) {
		if harms(m, rival) == harmful {
			notes = append(notes, fmt.Sprintf("a node has held a map, version %d, whose changes this one lacks: %s", rival.Version, wayOutOfFork))
		}
	}
	return notes
}

// Warnings lists what an operator should know, though it is no fault.
func (s Survey) Warnings(m *netmap.Map) []string {
	return slices.Concat(Weaknesses(m), s.rivalNotes(m, false), s.nearlyFull(m), s.weakNotes())
}

func (s Survey) weakNotes() (warnings []string) {
	for _, report := range s {
		if report.Status != nil && report.Status.NotesWeakness != "" {
			warnings = append(warnings, report.Name+" "+report.Status.NotesWeakness)
		}
	}
	return warnings
}

func (s Survey) refuseForks(m *netmap.Map) error {
	reasons := s.rivalNotes(m, true)
	for _, report := range s {
		if report.forked(m) {
			reasons = append(reasons, s.Absent(m, report.Name))
		}
	}
	if len(reasons) > 0 {
		return errors.New("nothing was changed: the map has forked:\n" + strings.Join(reasons, "\n"))
	}
	return nil
}

// side is one end of a fork.
type side struct {
	*netmap.Map
	// survey has the reports of the bridges that hold this map, or one that it includes.
	survey Survey
	// kept is set on the side that the operator has chosen.
	kept bool
}

// sides returns the ends of the fork that bridges hold or have been shown, the most widely held
// first. It starts from a survey of the folder's bridges, and asks those that only other maps name, or place elsewhere.
func (n *Network) sides(ctx context.Context, survey Survey) (sides []side, err error) {
	var tips []*netmap.Map
	for unasked := 1; unasked > 0; {
		for _, report := range survey {
			if report.held != nil {
				tips = netmap.Tips(slices.Concat(tips, report.rivals, []*netmap.Map{report.held})...)
			}
		}
		var strangers []netmap.Bridge
		for _, tip := range tips {
			strangers = append(strangers, tip.Bridges...)
		}
		strangers = slices.DeleteFunc(distinct(strangers), func(b netmap.Bridge) bool {
			return slices.ContainsFunc(survey, func(r Report) bool { return r.isOf(b) })
		})
		more, err := n.visitAll(ctx, strangers, visit{})
		if err != nil {
			return nil, err
		}
		survey, unasked = append(survey, more...), len(more)
	}
	for _, tip := range tips {
		reports := slices.DeleteFunc(slices.Clone(survey), func(r Report) bool { return r.held == nil || !tip.Includes(r.held) })
		for i, report := range reports {
			// It may have been asked under another side's name.
			if bridge := tip.WithKey(report.key); bridge != nil {
				reports[i].Name = bridge.Name
			}
		}
		sides = append(sides, side{Map: tip, survey: reports})
	}
	slices.SortFunc(sides, func(a, b side) int {
		return cmp.Or(len(b.holders())-len(a.holders()), cmp.Compare(b.Version, a.Version), cmp.Compare(a.ID(), b.ID()))
	})
	return sides, nil
}

func (s side) holders() (names []string) {
	for _, report := range s.survey {
		if report.held.Signed == s.Signed {
			names = append(names, report.Name)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

// Reconcile ends a fork with a map that follows all its sides. Where they differ and nothing else
// decides, it keeps the side of the named bridge, or the most widely held. Unless confirmed, it
// only says what that map would do.
func (n *Network) Reconcile(ctx context.Context, keep string, confirmed bool, say func(string)) error {
	survey, release, err := n.reserve(ctx)
	if err != nil {
		return err
	}
	defer release()
	sides, err := n.sides(ctx, survey)
	switch {
	case err != nil:
		return err
	case len(sides) == 0:
		return errors.New("no bridge answers")
	case slices.ContainsFunc(sides, func(s side) bool { return len(s.Shards) != len(sides[0].Shards) }):
		return errors.New("the bridges' maps have different numbers of shards, and cannot be joined: give each bridge the map that its data is from")
	}
	if keep != "" {
		kept := slices.IndexFunc(sides, func(s side) bool { return slices.Contains(s.holders(), keep) })
		if kept < 0 {
			return fmt.Errorf("--keep: %q does not answer, or holds none of the maps that have forked", keep)
		}
		sides[0], sides[kept] = sides[kept], sides[0]
		sides[0].kept = true
	}
	if len(sides) == 1 {
		return n.rejoin(survey, sides[0], confirmed, say)
	}
	for _, s := range sides {
		say(fmt.Sprintf("map %s is held by %s", s.ID(), cmp.Or(strings.Join(s.holders(), ", "), "no bridge that answers")))
	}
	draft := merge(sides, say)
	if len(draft.Issuers) == 0 {
		return errors.New("nothing was changed: no issuer would be left, so choose a side's with --keep")
	}
	_, untrusted := (&Network{Dir: n.Dir, Map: draft}).issuer()
	if untrusted != nil {
		say("this folder could no longer inspect the bridges: " + untrusted.Error())
	}
	if !confirmed {
		return errors.New("nothing was changed: to sign a map that joins these, repeat this with --yes")
	}
	if err := n.signDraft(draft); err != nil {
		return err
	}
	if untrusted != nil {
		return fmt.Errorf("the map is signed and not yet in effect: put a trusted issuer's key in %s, and run `shardline network publish`", IssuerKeyFile)
	}
	_, err = n.announce(ctx, say)
	return err
}

// rejoin gives up a map that only this folder has, if it is pending or the bridges have gone another way.
func (n *Network) rejoin(survey Survey, theirs side, confirmed bool, say func(string)) error {
	if n.Map.Signed == theirs.Signed || n.Map.Replaces(theirs.Map) && survey.pending(n.Map) == "" {
		say("the map has not forked")
		return nil
	}
	say(fmt.Sprintf("no bridge that answers has taken this folder's map %s, and they hold version %d", n.Map.ID(), theirs.Version))
	doubts := forcesBeyond(n.Map, theirs.Map)
	for _, doubt := range doubts {
		say(doubt)
	}
	if len(doubts) > 0 && !theirs.kept {
		return errors.New("nothing was changed: a force that may have begun is dropped only on purpose: start that shard's seats, " +
			"or give up what they have saved since with --keep and a bridge that answers")
	}
	if !confirmed {
		return errors.New("nothing was changed: to drop this folder's map and take theirs, repeat this with --yes")
	}
	if err := WriteMap(filepath.Join(n.Dir, droppedMapFile), n.Map); err != nil {
		return err
	}
	if err := n.undoErasures(theirs.Map); err != nil {
		return err
	}
	if err := n.store(theirs.Map); err != nil {
		return err
	}
	say(fmt.Sprintf("the folder has their map, and its own is in %s: repeat your change", droppedMapFile))
	return nil
}
