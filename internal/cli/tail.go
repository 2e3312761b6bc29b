package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/cli/apiclient"
	"github.com/shardline/shardline/internal/cli/httpapi"
)

const reconnectTime = 500 * time.Millisecond

var errAllEnded = errors.New("no channel is left to follow")

func tailCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "tail {CHANNEL... | --all}",
		Short: "Print channels' messages as they arrive",
		Long:  "Print channels' messages as they arrive. If the peer restarts, tail goes on from where it was.",
		Args: func(cmd *cobra.Command, args []string) error {
			if cmd.Flag("all").Value.String() == "true" {
				return Arguments(0, 0)(cmd, args)
			}
			return Arguments(1, -1)(cmd, args)
		},
	}
	flags := cmd.Flags()
	flags.String("after", "", "first catch up from this message `ID`, or from \"start\"")
	flags.Int("last", 0, "first print this many of each channel's newest messages")
	flags.Bool("all", false, "follow every channel that there is or will be; --after then takes \"start\" or a cursor")
	flags.Bool("state", false, "with --all, also print the changes of state, such as edits and reactions")
	prefix := flags.String("state-prefix", "", "with --state, print only the entries whose names begin with this `prefix`")
	except := flags.StringArray("state-except", nil, "with --state, leave out the entries whose names begin with this `prefix`; may be repeated")
	asJSON := flags.Bool("json", false, "print JSON Lines")
	cmd.MarkFlagsMutuallyExclusive("after", "last")
	cmd.MarkFlagsMutuallyExclusive("all", "last")
	return withPeer(cmd, func(ctx context.Context, peer apiclient.Client, channels []string) error {
		if len(channels) > 0 && flags.Changed("state") {
			return errors.New("--state needs --all")
		} else if !flags.Changed("state") && (*prefix != "" || len(*except) > 0) {
			return errors.New("--state-prefix and --state-except need --state")
		}
		t := &tail{peerDir: cmd.Flag("peer").Value.String(), peer: peer, query: parameters(cmd, "after", "last", "state"), out: newPrinter(*asJSON)}
		t.query["channel"] = slices.Compact(slices.Sorted(slices.Values(channels)))
		if t.query["state_except"] = *except; *prefix != "" {
			t.query.Set("state_prefix", *prefix)
		}
		paced := &pacedWriter{to: os.Stdout}
		t.out.Reset(paced)
		t.printed.Store(new(""))
		err := paced.whileWriting(ctx, func() error { return t.run(ctx) })
		if place := *t.printed.Load(); len(channels) == 0 && place != "" {
			fmt.Fprintln(os.Stderr, Printable("to go on from here: --after="+place))
		}
		return err
	})
}

type tail struct {
	peerDir string
	peer    apiclient.Client
	// query names its channels in sorted order, and once each. One of the whole network names none.
	query url.Values
	// place is the id of the last event that had one.
	place string
	// printed is the place after the last line that has been written out.
	printed atomic.Pointer[string]
	// live counts the channels that the present stream has not ended.
	live int
	// waiting is whether the user has been told that there is no stream.
	waiting bool
	out     printer
	bar     progressBar
}

// run returns nil if it is told to stop, and has written whole lines.
func (t *tail) run(ctx context.Context) error {
	defer t.bar.hide()
	for {
		err := t.follow(ctx)
		if err := t.flush(); err != nil || ctx.Err() != nil {
			return err
		}
		problem, answered := errors.AsType[*httpapi.Problem](err)
		if answered && problem.Code == httpapi.CodeDenied && t.place != "" {
			for _, channel := range t.query["channel"] {
				t.note("%s has ended: no grant covers it", channel)
			}
			return errAllEnded
		}
		wait := reconnectTime
		switch {
		case errors.Is(err, errAllEnded):
			return err
		case answered && problem.RetryAfter() > 0:
			t.noteWait(problem.Detail)
			wait = problem.RetryAfter()
		case t.place == "" || answered && problem.Code != httpapi.CodeUnauthorized:
			return err
		default:
			t.noteWait("the peer has gone")
		}
		select {
		case <-ctx.Done():
		case <-time.After(wait):
		}
		// A peer may come back with another port and token, which its folder names once it has joined.
		if peer, err := apiclient.Load(t.peerDir); err == nil {
			t.peer = peer
		}
	}
}

func (t *tail) follow(ctx context.Context) error {
	open := t.peer.Events
	if len(t.query["channel"]) == 0 {
		open = t.peer.Tail
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	events, err := open(ctx, t.query, t.place)
	if err != nil {
		return err
	}
	defer events.Close()
	t.live = len(t.query["channel"])
	if t.waiting {
		t.waiting = false
		t.note("the stream is open")
	}
	// Output goes out whenever the input runs dry, so at once when live.
	events.OnIdle = func() {
		if t.flush() != nil {
			stop()
		}
	}
	for {
		event, err := events.Next()
		if err == nil && t.out.Buffered()+len(event.Data) >= pieceBytes {
			err = t.flush()
		}
		// What has been read ahead of a slow output would hold up the end.
		if err = cmp.Or(err, ctx.Err()); err == nil {
			err = t.show(event)
		}
		if err != nil {
			return err
		}
		if event.ID != "" {
			t.place = event.ID
		}
		if t.out.Buffered() == 0 {
			_ = t.flush()
		}
	}
}

// flush goes on failing once a write has.
func (t *tail) flush() error {
	err := t.out.Flush()
	if err == nil {
		t.printed.Store(new(t.place))
	}
	return err
}

func (t *tail) show(event apiclient.Event) error {
	if event.Kind == httpapi.EventMessage || event.Kind == httpapi.EventDeleted || event.Kind == string(shardline.EventState) {
		if t.out.toTerminal {
			t.bar.hide()
		}
		return t.out.message(event.Data)
	}
	var notice httpapi.Notice
	if err := json.Unmarshal(event.Data, &notice); err != nil {
		return err
	}
	if notice.Shard != nil {
		t.noteShard(event.Kind, notice)
		return nil
	}
	switch event.Kind {
	case httpapi.EventProgress:
		if t.bar.due(*notice.Progress) {
			_ = t.flush()
			t.bar.draw(*notice.Progress)
		}
	case httpapi.EventStatus:
		t.note("the peer is %s", notice.State)
	case httpapi.EventReset:
		t.note("%s was reset: the messages after #%d are gone, and their numbers will be used again", notice.Channel, notice.Cursor.Seq)
	case httpapi.EventExpired:
		t.note("retention has removed %s up to #%d", notice.Channel, notice.Cursor.Seq)
	case httpapi.EventStalled:
		t.note("waiting for %s: %s", notice.Channel, notice.Detail)
	case httpapi.EventDenied:
		t.note("%s has ended: %s", cmp.Or(notice.Channel, "the tail"), notice.Detail)
		if t.live--; t.live <= 0 {
			return errAllEnded
		}
	}
	return nil
}

func (t *tail) noteShard(kind string, notice httpapi.Notice) {
	switch kind {
	case httpapi.EventReset:
		t.note("shard %d was reset: its messages after %s are gone", *notice.Shard, notice.Through)
	case httpapi.EventExpired:
		t.note("retention has removed messages of shard %d before %s", *notice.Shard, notice.Through)
	case string(shardline.EventStateExpired):
		t.note("shard %d may have forgotten that entries were cleared before %s", *notice.Shard, notice.Through)
	case httpapi.EventStalled:
		t.note("waiting for shard %d: %s", *notice.Shard, notice.Detail)
	}
}

func (t *tail) note(format string, args ...any) {
	t.bar.hide()
	_ = t.flush()
	fmt.Fprintln(os.Stderr, Printable(fmt.Sprintf(format, args...)))
}

func (t *tail) noteWait(cause string) {
	if !t.waiting {
		t.waiting = true
		t.note("waiting: %s", cause)
	}
}
