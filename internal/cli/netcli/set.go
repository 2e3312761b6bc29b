package netcli

import (
	"errors"
	"fmt"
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
	yes := cmd.Flags().Bool("yes", false, "accept a shorter retention, a dropped issuer's return, or undoing a change that this folder had not seen")
	return withNetwork(cmd, func(network *operate.Network, _ []string) error {
		given := false
		cmd.Flags().Visit(func(flag *pflag.Flag) { given = given || flag.Name != "dir" && flag.Name != "yes" })
		if !given {
			return errors.New("name a setting to change (see `shardline network set --help`)")
		}
		seen, current := network.Map, network.Map
		err := network.Change(cmd.Context(), func(draft *netmap.Map) (err error) {
			current = network.Map
			if cmd.Flags().Changed("issuer") {
				draft.Issuers, err = parseEach("issuer", *issuers, identity.Parse)
			}
			if err = errors.Join(err, settings(draft)); err != nil || *yes {
				return err
			}
			return checkUnsurprising(seen, current, draft)
		}, say)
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

// checkUnsurprising refuses what the operator may not have meant. They wrote the command by the map that the folder had seen.
func checkUnsurprising(seen, current, draft *netmap.Map) error {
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
