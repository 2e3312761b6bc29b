package netcli

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/shardline/shardline/internal/cli"
	"github.com/shardline/shardline/internal/cli/operate"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
)

func setCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "set", Short: "Change limits, retention, healing, dial ranges or grant issuers", Args: cli.Arguments(0, 0)}
	settings := settingFlags(cmd, netmap.Limits{})
	issuers := cmd.Flags().StringSlice("issuer", nil, "the public `key` of every grant issuer, the folder's own among them")
	yes := cmd.Flags().Bool("yes", false, "accept a shorter retention, the return of a dropped issuer or dial range, or undoing a change that was made from another folder")
	return withNetwork(cmd, func(network *operate.Network, _ []string) error {
		given := false
		cmd.Flags().Visit(func(flag *pflag.Flag) { given = given || flag.Name != "dir" && flag.Name != "yes" })
		if !given {
			return errors.New("name a setting to change (see `shardline network set --help`)")
		}
		seen, opened, current := network.KnownLists(), network.Map, network.Map
		var accepted *netmap.Map
		err := network.Change(cmd.Context(), func(draft *netmap.Map) (err error) {
			current = network.Map
			if cmd.Flags().Changed("issuer") {
				draft.Issuers, err = parseEach("issuer", *issuers, identity.Parse)
			}
			if err = errors.Join(err, settings(draft)); err == nil && !*yes {
				err = checkUnsurprising(seen, opened, current, draft)
			}
			if err == nil {
				accepted = draft
			}
			return err
		}, say)
		if accepted != nil {
			noteGivenLists(cmd.Flags(), network, seen, accepted)
		}
		if err != nil {
			return err
		}
		for _, key := range without(network.Map.Issuers, current.Issuers) {
			say(fmt.Sprint("listed the issuer ", key))
		}
		for _, key := range without(current.Issuers, network.Map.Issuers) {
			say(fmt.Sprint("dropped the issuer ", key))
		}
		return nil
	})
}

// noteGivenLists records each list that the operator gave and the map now has, as it may after a command that failed.
func noteGivenLists(flags *pflag.FlagSet, network *operate.Network, known operate.Lists, given *netmap.Map) {
	issuers := flags.Changed("issuer") && sameItems(given.Issuers, network.Map.Issuers)
	ranges := flags.Changed("dial-range") && sameItems(given.DialRanges, network.Map.DialRanges)
	if !issuers && !ranges {
		return
	}
	if issuers {
		known.Issuers = network.Map.Issuers
	}
	if ranges {
		known.DialRanges = network.Map.DialRanges
	}
	if err := network.NoteLists(known); err != nil {
		say(fmt.Sprint("warning: this folder cannot note the list, so taking this change back will need --yes: ", err))
	}
}

func sameItems[T comparable](a, b []T) bool {
	return len(without(a, b)) == 0 && len(without(b, a)) == 0
}

// checkUnsurprising refuses what the operator may not have meant. They wrote the command by the lists that they had seen.
func checkUnsurprising(seen operate.Lists, opened, current, draft *netmap.Map) error {
	// The folder's map also shows a range that was listed and dropped by releases which kept no record of that.
	dropped := without(slices.Concat(current.DroppedRanges(), opened.DialRanges), current.DialRanges)
	var surprises []error
	if draft.Limits.KeepsLess(current.Limits) {
		surprises = append(surprises, fmt.Errorf("retention is %s, and this would delete every message older than %s from all bridges, for good",
			describeRetention(current.Limits), describeRetention(draft.Limits)))
	}
	for _, key := range without(draft.Issuers, seen.Issuers) {
		if current.HasDropped(key) {
			surprises = append(surprises, fmt.Errorf("the issuer %s has been dropped, and this would trust it again", key))
		}
	}
	for _, listed := range without(draft.DialRanges, seen.DialRanges) {
		if slices.ContainsFunc(dropped, func(past netip.Prefix) bool { return past.Masked() == listed.Masked() }) {
			surprises = append(surprises, fmt.Errorf("the dial range %s has been dropped, and this would list it again", listed))
		}
	}
	surprises = slices.Concat(surprises, undone("issuer", seen.Issuers, current.Issuers, draft.Issuers),
		undone("dial range", seen.DialRanges, current.DialRanges, draft.DialRanges))
	if len(surprises) == 0 {
		return nil
	}
	return fmt.Errorf("nothing was changed: %w: if you mean that, repeat this with --yes", errors.Join(surprises...))
}

// undone describes each change to a list that the operator had not seen, and that the given list takes back.
func undone[T comparable](what string, seen, current, given []T) (surprises []error) {
	for _, item := range without(without(current, seen), given) {
		surprises = append(surprises, fmt.Errorf("the %s %v has been listed from another folder, and this would drop it", what, item))
	}
	for _, item := range without(seen, current) {
		if slices.Contains(given, item) {
			surprises = append(surprises, fmt.Errorf("the %s %v has been dropped from another folder, and this would list it again", what, item))
		}
	}
	return surprises
}

func without[T comparable](all, some []T) []T {
	return slices.DeleteFunc(slices.Clone(all), func(item T) bool { return slices.Contains(some, item) })
}
