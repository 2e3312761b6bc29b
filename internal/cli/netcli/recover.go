package netcli

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline/internal/cli"
	"github.com/shardline/shardline/internal/cli/operate"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

type recoverFlags struct {
	without, also []string
	giveUp, yes   bool
}

func recoverCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "recover SHARD",
		Short: "List the posts that a force has stranded, and save them again",
		Long: "List the posts that some bridge has kept and SHARD lacks, as after a force. With --yes, save them again.\n" +
			"Each gets a new ID at the end of its channel, and keeps its first ID. A repeat of the command saves nothing twice.",
		Args: cli.Arguments(1, 1),
	}
	var f recoverFlags
	flags := cmd.Flags()
	flags.StringSliceVar(&f.without, "without", nil, "do not wait for this `bridge`; its posts stay stranded, and its deletions are not known")
	// A user's name may have a comma in it.
	flags.StringArrayVar(&f.also, "also", nil, "also save this `user`'s doubtful posts, and those from after the user was revoked")
	flags.BoolVar(&f.giveUp, "give-up", false, "save nothing, and erase all the posts that are still stranded")
	flags.BoolVar(&f.yes, "yes", false, "carry it out")
	cmd.MarkFlagsMutuallyExclusive("also", "give-up")
	return withNetwork(cmd, func(network *operate.Network, args []string) error {
		shard, err := parseShard(args[0])
		for _, user := range f.also {
			err = cmp.Or(err, chain.CheckName("user name", user))
		}
		if err != nil {
			return err
		}
		return f.run(cmd.Context(), network, shard)
	})
}

func (f recoverFlags) run(ctx context.Context, network *operate.Network, shard uint32) error {
	if f.yes {
		end, err := network.TakeRecoveryTurn(ctx, shard, say)
		if err != nil {
			return err
		}
		defer end()
	}
	recovery, err := network.BeginRecovery(ctx, shard, f.without, say)
	if err != nil {
		return err
	}
	posts, err := recovery.Find(ctx)
	if err != nil {
		return fmt.Errorf("nothing was changed: %w", err)
	}
	for _, name := range f.without {
		say(fmt.Sprintf("%s is left out, so repeat this command if it comes back", name))
	}
	say(fmt.Sprintf("shard %d has %s", shard, operate.CountPosts(len(posts), "stranded")))
	f.show(posts)
	for _, user := range f.also {
		if !slices.ContainsFunc(posts, func(post operate.StrandedPost) bool { return post.User == user }) {
			say(fmt.Sprintf("warning: --also names %q, who has no stranded post", user))
		}
	}
	returning := f.returning(posts)
	switch {
	case f.yes && f.giveUp:
		if err := recovery.GiveUp(ctx); err != nil {
			return fmt.Errorf("not every bridge has given its posts up, so repeat the command: %w", err)
		}
		say("gave up " + operate.CountPosts(len(posts), "stranded"))
	case f.yes:
		return f.save(ctx, recovery, shard, returning)
	case f.giveUp && len(posts) > 0:
		say("nothing was changed: repeat this with --yes to erase them for good")
	case len(returning) > 0:
		say("nothing was changed: repeat this with --yes to save " + operate.CountPosts(len(returning), "stranded"))
	}
	return nil
}

func (f recoverFlags) returning(posts []operate.StrandedPost) []operate.StrandedPost {
	return slices.DeleteFunc(slices.Clone(posts), func(post operate.StrandedPost) bool { return !post.Returns(f.also) })
}

func (f recoverFlags) save(ctx context.Context, recovery *operate.Recovery, shard uint32, posts []operate.StrandedPost) error {
	err := recovery.Save(ctx, posts)
	saved := slices.DeleteFunc(posts, func(post operate.StrandedPost) bool { return post.Verdict != wire.Recovered_VERDICT_SAVED })
	say("saved " + operate.CountPosts(len(saved), "stranded"))
	if err != nil {
		return fmt.Errorf("the recovery is not complete, so repeat the command: %w", err)
	}
	left, err := recovery.Remaining(ctx)
	if err != nil {
		return fmt.Errorf("not every bridge has confirmed that, so repeat the command: %w", err)
	}
	// An entry can name its message by the ID of a retry, which leads nowhere until that message is saved.
	if again := f.returning(left); len(saved) > 0 && len(again) > 0 {
		return f.save(ctx, recovery, shard, again)
	}
	if len(left) > 0 {
		say(fmt.Sprintf("shard %d still has %s: decide on them with --also USER, or with --give-up", shard, operate.CountPosts(len(left), "stranded")))
	}
	return nil
}

// show prints a row for each user, channel and fate. The posts are in the order of their times.
func (f recoverFlags) show(posts []operate.StrandedPost) {
	type row struct{ user, channel, fate string }
	rows := map[row][]time.Time{}
	for _, post := range posts {
		of := row{post.User, wire.ShownName(post.Channel), f.fateOf(post)}
		rows[of] = append(rows[of], post.FirstID.Time().UTC())
	}
	t := cli.NewTable(cli.Stdout)
	if len(rows) > 0 {
		t.Row("USER", "CHANNEL", "POSTS", "FIRST", "LAST", "WITH --yes")
	}
	for _, of := range slices.SortedFunc(maps.Keys(rows), func(a, b row) int {
		return cmp.Or(cmp.Compare(a.user, b.user), cmp.Compare(a.channel, b.channel), cmp.Compare(a.fate, b.fate))
	}) {
		times := rows[of]
		t.Row(of.user, of.channel, len(times), times[0].Format(time.RFC3339), times[len(times)-1].Format(time.RFC3339), of.fate)
	}
	_ = t.Flush()
}

func (f recoverFlags) fateOf(post operate.StrandedPost) string {
	switch {
	case f.giveUp:
		return "erased"
	case post.Returns(f.also):
		return "saved"
	case post.Verdict == wire.Recovered_VERDICT_KEY_TAKEN && wire.IsStateLog(post.Channel):
		return "kept back: its send key names another write, or a later one may have replaced it"
	case post.Verdict == wire.Recovered_VERDICT_KEY_TAKEN:
		return "kept back: its send key names another message, or a deleted one"
	case post.Verdict == wire.Recovered_VERDICT_REVOKED:
		return "kept back: posted after the user was revoked; see --also"
	}
	return "kept back: doubtful, since it may never have been saved; see --also"
}
