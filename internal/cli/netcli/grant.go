package netcli

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline/internal/cli"
	"github.com/shardline/shardline/internal/cli/operate"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
)

func grantCommand() *cobra.Command {
	var grant access.Grant
	cmd := &cobra.Command{
		Use:     "grant USER --identity KEY",
		Short:   "Print a grant that lets one device read and post as a user",
		Example: "  shardline grant ada --identity \"$(shardline key ada/identity.pem)\" --read general --read 'club/*' --post 'club/*'",
		Args:    cli.Arguments(1, 1),
	}
	flags := cmd.Flags()
	holder := flags.String("identity", "", "the public `key` of the device that may present the grant")
	read := flags.StringArray("read", nil, "a `channel` to read; a final * makes it a prefix")
	post := flags.StringArray("post", nil, "a `channel` to post to; a final * makes it a prefix")
	moderate := flags.StringArray("moderate", nil, "a `channel` in which to delete anyone's messages; a final * makes it a prefix")
	members := flags.StringArray("member", nil, "a `prefix` under which to read and post in each channel that has the user as a /-separated part")
	except := flags.StringArray("except", nil, "a `channel` to leave out, whatever the other flags say; a final * makes it a prefix")
	flags.BoolVar(&grant.ActFor, "act-for", false, "allow posting as any user, in the channels of --post and --member")
	flags.StringArrayVar((*[]string)(&grant.Readmit), "readmit", nil, "with --act-for, a `user` to act for in spite of earlier revocations")
	flags.BoolVar(&grant.Tail, "tail", false, "allow tailing the network, which reads every channel")
	flags.BoolVar(&grant.Presence, "presence", false, "allow asking which users are online")
	flags.BoolVar(&grant.Operator, "operator", false, "allow inspecting bridges")
	lifetime := flags.Duration("lifetime", 24*time.Hour, "how long the grant lasts")
	cli.Require(cmd, "identity")
	cmd.MarkFlagsOneRequired("read", "post", "moderate", "member", "tail", "presence", "operator")
	return withNetwork(cmd, func(network *operate.Network, args []string) (err error) {
		if *lifetime < time.Second {
			return errors.New("--lifetime must be at least 1s")
		}
		if grant.Identity, err = identity.Parse(*holder); err != nil {
			return fmt.Errorf("--identity: %w", err)
		}
		if err := errors.Join(addToScope(&grant.Read, *read), addToScope(&grant.Post, *post), addToScope(&grant.Moderate, *moderate)); err != nil {
			return err
		}
		if len(*except) > 0 {
			grant.Except = &access.Scope{}
		}
		if err := addToScope(grant.Except, *except); err != nil {
			return err
		}
		for _, prefix := range *members {
			grant.Read.Members = append(grant.Read.Members, strings.TrimSuffix(prefix, "*"))
		}
		grant.Post.Members = grant.Read.Members
		if len(*members) > 0 && strings.Contains(args[0], access.Separator) {
			fmt.Fprintln(os.Stderr, "warning: --member covers no channel for a user whose name holds", access.Separator)
		}
		token, err := network.Grant(args[0], grant, *lifetime)
		if err == nil {
			say(token)
		}
		return err
	})
}

func addToScope(scope *access.Scope, patterns []string) error {
	for _, pattern := range patterns {
		if err := chain.CheckChannel(pattern); err != nil {
			return err
		}
		if prefix, isPrefix := strings.CutSuffix(pattern, "*"); isPrefix {
			scope.Prefixes = append(scope.Prefixes, prefix)
		} else {
			scope.Channels = append(scope.Channels, pattern)
		}
	}
	return nil
}
