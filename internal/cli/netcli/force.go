package netcli

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline/internal/cli"
	"github.com/shardline/shardline/internal/cli/operate"
	"github.com/shardline/shardline/internal/proto/netmap"
)

type forceFlags struct {
	survivors, moves []string
	replacements     map[string]string
	empty            bool
}

func forceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "force SHARD... --survivor BRIDGE",
		Short: "Restart stalled shards from one bridge's disk; this can lose saved messages",
		Long: "Start a new epoch in each SHARD (or \"all\") from one bridge's disk, which the other seats then copy.\n" +
			"Posts that only another bridge has are stranded: readers miss them until you run network recover.\n" +
			"The shard's three bridges must be running, and the epoch begins only while this command runs.\n" +
			"Without --yes it only says what may be lost.",
		Args: cli.Arguments(1, -1),
	}
	flags := cmd.Flags()
	var f forceFlags
	flags.StringSliceVar(&f.survivors, "survivor", nil, "the `bridge` whose disk counts; of several, each shard takes the one seated in it that is seen to hold most, or else the first")
	flags.StringToStringVar(&f.replacements, "replace", nil, "also give the seats of a dead bridge in these shards to an added one, as `OLD=NEW`")
	flags.StringArrayVar(&f.moves, "move", nil, "also move one seat, such as back to the bridge that has its backup, as `SHARD:FROM=TO`")
	flags.BoolVar(&f.empty, "empty", false, "begin a shard even if its survivor holds nothing of it, not the latest copy, or a damaged one")
	skipsSearch := flags.Bool("skip-search", false, "do not wait for a search for posts that release 0.8.2 or 0.8.3 has deleted; older history is then unavailable until it has been searched")
	yes := flags.Bool("yes", false, "accept the loss")
	cli.Require(cmd, "survivor")
	return withNetwork(cmd, func(network *operate.Network, args []string) error {
		plan, err := f.plan(cmd.Context(), network, args)
		if err != nil {
			return err
		}
		for _, shard := range plan.shards {
			describeLoss(network.Map, plan.survey, shard, plan.draft.Shards[shard])
		}
		if !*yes {
			return errors.New("nothing was changed: if the other bridges can come back, start them instead; if not, repeat this with --yes")
		}
		network.SkipsSearch = *skipsSearch
		choice := operate.Choice{Accepted: plan.survey, Edit: f.edit(plan.survey, plan.shards), Survivors: f.survivors}
		if err := network.ForceBest(cmd.Context(), choice, say); err != nil {
			return err
		}
		counts, err := network.CountStranded(cmd.Context(), plan.survey, plan.shards)
		for _, count := range counts {
			say(count)
		}
		return err
	})
}

// forcePlan is a force that the bridges, as surveyed, allow.
type forcePlan struct {
	survey operate.Survey
	shards []uint32
	draft  *netmap.Map
}

// plan gives seats that have only just been started a moment to answer.
func (f forceFlags) plan(ctx context.Context, network *operate.Network, args []string) (p forcePlan, err error) {
	for deadline := time.Now().Add(operate.GraceTime); ; time.Sleep(checkGap) {
		if p.survey, err = network.Survey(ctx, ""); err != nil {
			return p, err
		}
		if p.shards, err = parseShards(network.Map, p.survey, args); err != nil {
			return p, err
		}
		if p.draft, err = network.Preview(p.survey, f.edit(p.survey, p.shards)); err != nil {
			return p, err
		}
		if err = p.survey.CheckRunning(p.draft, p.shards); err == nil {
			return p, errors.Join(p.survey.CheckSurvivors(network.Map, p.draft, p.shards), network.CheckNotes())
		} else if time.Now().After(deadline) {
			return p, err
		}
	}
}

func parseShards(m *netmap.Map, survey operate.Survey, args []string) (shards []uint32, err error) {
	if slices.Equal(args, []string{"all"}) {
		if stalled := survey.Stalled(m); len(stalled) > 0 && len(stalled) < len(m.Shards) {
			return nil, fmt.Errorf("nothing was changed: some shards are running, and could lose messages, so force only the stalled ones: %s",
				strings.Trim(fmt.Sprint(stalled), "[]"))
		}
		for shard := range uint32(len(m.Shards)) {
			shards = append(shards, shard)
		}
		return shards, nil
	}
	for _, arg := range args {
		shard, err := parseShard(arg)
		if err != nil {
			return nil, err
		}
		shards = append(shards, shard)
	}
	return shards, nil
}

// edit moves seats first, so that a survivor can be given back the seat that its backup is from.
func (f forceFlags) edit(survey operate.Survey, shards []uint32) operate.Edit {
	return func(m *netmap.Map) error {
		moves, err := f.seatMoves(m, shards)
		if err != nil {
			return err
		}
		for _, move := range moves {
			if err := move.Apply(m); err != nil {
				return err
			}
		}
		if err := survey.ForceFromBest(shards, f.survivors)(m); err != nil {
			return err
		}
		for _, shard := range shards {
			if m.Shards[shard].Empty = f.empty; m.HasRetention() {
				m.Shards[shard].ForcedMs = time.Now().UnixMilli()
			}
		}
		return nil
	}
}

func (f forceFlags) seatMoves(m *netmap.Map, shards []uint32) (moves []operate.Move, err error) {
	for _, text := range f.moves {
		number, names, _ := strings.Cut(text, ":")
		from, to, whole := strings.Cut(names, "=")
		shard, err := parseShard(number)
		if err != nil || !whole || !slices.Contains(shards, shard) {
			return nil, fmt.Errorf("--move: %.80q is not SHARD:FROM=TO, with a shard that is being forced", text)
		}
		if move := (operate.Move{Shard: shard, From: from, To: to}); !move.MadeByLastForce(m) {
			moves = append(moves, move)
		}
	}
	for _, old := range slices.Sorted(maps.Keys(f.replacements)) {
		seats := slices.DeleteFunc(m.ShardsOf(old), func(shard uint32) bool { return !slices.Contains(shards, shard) })
		made := func(shard uint32) bool {
			return operate.Move{Shard: shard, From: old, To: f.replacements[old]}.MadeByLastForce(m)
		}
		if len(seats) == 0 && !slices.ContainsFunc(shards, made) || slices.Contains(f.survivors, old) {
			return nil, fmt.Errorf("--replace: %q is a survivor, or has no seat in these shards", old)
		}
		for _, shard := range seats {
			moves = append(moves, operate.Move{Shard: shard, From: old, To: f.replacements[old]})
		}
	}
	return moves, nil
}

func describeLoss(m *netmap.Map, survey operate.Survey, shard uint32, next netmap.Shard) {
	say(fmt.Sprintf("shard %d would start epoch %d from the disk of %s.", shard, next.Epoch, next.Survivor))
	say("  Every saved message that is not on that disk goes missing, and is lost for good unless another bridge has kept it.")
	say(fmt.Sprintf("  The posts that another bridge has kept are stranded, until you run `shardline network recover %d`.", shard))
	say("  Subscribers that had such a message get a reset.")
	if next.Empty {
		say("  If that disk holds nothing of the shard, it begins with what can be recovered from a damaged-N there, or else with no messages.")
		say("  If it has damaged messages that no other seat has, those are marked as lost.")
	}
	if keep := m.Limits.RetentionSeconds; keep > 0 {
		say(fmt.Sprintf("  By this machine's clock, messages from before %s have expired. They are deleted if the bridges' clocks agree.",
			time.Unix(max(next.ForcedMs/1000-keep, 0), 0).UTC().Format(time.RFC3339)))
	}
	for _, r := range m.Retentions {
		say(fmt.Sprintf("  Messages that are older than %v are deleted from %s.", time.Duration(r.Seconds)*time.Second, describeScope(r.Scope)))
	}
	if cutoff := survey.ExpiredBefore(shard, next.Survivor); !cutoff.IsZero() {
		say(fmt.Sprintf("  On that disk, messages from before %s have already expired, and the force does not bring them back.", cutoff.Format(time.RFC3339)))
	}
	for _, expired := range survey.ExpiredScopes(shard, next.Survivor) {
		say(fmt.Sprintf("  On that disk, messages from before %s have already expired in %s, and the force does not bring them back.",
			expired.Before.Format(time.RFC3339), describeScope(expired.Scope)))
	}
	for _, name := range survey.Holders(m, shard) {
		if name == "" {
			say("  One seat is vacant, so every saved message is on both of the other two.")
		} else if seat := survey.Of(name).Seat(shard); seat != nil {
			say(fmt.Sprintf("  %s has applied the log up to entry %d.", name, seat.Applied))
			if spare := survey.Of(name).Status.Copies[shard]; seat.Applied == 0 && spare.Index > 0 && spare.Epoch < seat.Epoch {
				say(fmt.Sprintf("  %s keeps a copy of epoch %d up to entry %d, which a force can start from.", name, spare.Epoch, spare.Index))
			}
		} else {
			say(fmt.Sprintf("  %s does not answer, so what it holds is not known.", name))
		}
	}
	for _, sentence := range survey.DescribeLoss(shard, next.Survivor) {
		say("  " + sentence)
	}
	for _, name := range survey.OtherHistories(shard, next.Survivor) {
		say(fmt.Sprintf("  %s holds another history than %s.", name, next.Survivor))
	}
	for _, name := range survey.LaterCopies(shard, next.Survivor) {
		say(fmt.Sprintf("  %s holds a later copy than %s.", name, next.Survivor))
	}
	if leader := survey.Leader(m, shard); leader != "" {
		say(fmt.Sprintf("  This shard is not stalled: %s leads it.", leader))
	}
	if others := survey.InStepWith(shard, next.Survivor); len(others) > 0 {
		say(fmt.Sprintf("  If %s has gone further by the time that the shard stops, it starts from that disk instead.", strings.Join(others, " or ")))
	}
}
