package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"time"
	"unicode"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/cli/apiclient"
	"github.com/shardline/shardline/internal/cli/httpapi"
	"github.com/shardline/shardline/internal/proto/chain"
)

func sendCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "send CHANNEL [TEXT...]",
		Short:   "Post a message, and wait until two bridges have saved it",
		Long:    "Post TEXT, or without it the bytes of standard input. A send that is refused or unsettled is repeated under one key.",
		Example: "  shardline send general 'Hello'\n  shardline send general -- '-1, text that begins with a dash'",
		Args:    Arguments(1, -1),
	}
	key := cmd.Flags().String("key", "", "the send key; a repeat with the same one saves nothing twice (default: random)")
	timeout := cmd.Flags().Duration("timeout", 30*time.Second, "how long to keep trying")
	asJSON := cmd.Flags().Bool("json", false, "print the acknowledgment as JSON")
	return withPeer(cmd, func(ctx context.Context, peer apiclient.Client, args []string) (err error) {
		if *timeout <= 0 {
			return errors.New("--timeout must be above zero")
		}
		if cmd.Flags().Changed("key") {
			if err := checkKey(*key); err != nil {
				return err
			}
		}
		payload := []byte(strings.Join(args[1:], " "))
		if len(args) == 1 {
			if payload, err = readInput(ctx); err != nil {
				return err
			}
		}
		ack, err := send(ctx, peer, args[0], cmp.Or(*key, rand.Text()), payload, *timeout)
		switch {
		case err != nil:
			return err
		case *asJSON:
			return PrintJSON(os.Stdout, ack)
		}
		Say(fmt.Sprintf("saved %s #%d as %s on %s", ack.Channel, ack.Seq, ack.ID, strings.Join(ack.SavedBy, ", ")))
		return nil
	})
}

// checkKey refuses a key that would not reach the peer as it is, in an HTTP header.
func checkKey(key string) error {
	if key != strings.Trim(key, " ") || strings.ContainsFunc(key, unicode.IsControl) {
		return fmt.Errorf("--key %.200q has a control character, or a space at either end", key)
	}
	return chain.CheckName("send key", key)
}

func readInput(ctx context.Context) ([]byte, error) {
	var input []byte
	err := unlessStuck(ctx, 0, func() (err error) {
		input, err = io.ReadAll(io.LimitReader(os.Stdin, shardline.MaxPayloadBytes+1))
		return err
	})
	if err != nil {
		return nil, err
	}
	return input, nil
}

func send(ctx context.Context, peer apiclient.Client, channel, key string, payload []byte, timeout time.Duration) (ack httpapi.Ack, err error) {
	if len(payload) > shardline.MaxPayloadBytes {
		return ack, chain.ErrPayloadTooLarge
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	unsettled, lastAnswer := false, "none"
	err = apiclient.Retry(ctx, func() error {
		ack, err = peer.Send(ctx, channel, key, payload)
		unsettled = unsettled || apiclient.MayHaveSaved(err)
		if problem, ok := errors.AsType[*httpapi.Problem](err); ok {
			// A key that is taken settles the earlier attempts too.
			lastAnswer, unsettled = problem.Detail, unsettled && problem.Status != http.StatusUnprocessableEntity
		}
		return err
	})
	if err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		err = fmt.Errorf("no acknowledgment within %v (the peer's last answer: %s)", timeout, lastAnswer)
	}
	if err != nil && unsettled {
		return ack, fmt.Errorf("%w; the message may have been saved: repeat the command with --key %s to settle it", err, ShellWord(key))
	}
	return ack, err
}
