package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"os"
	"slices"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/apiclient"
	"github.com/shardline/shardline/internal/httpapi"
)

const (
	reconnectTime = 500 * time.Millisecond
	redrawTime    = 100 * time.Millisecond
)

var errAllEnded = errors.New("no channel is left to follow")

func tailCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "tail CHANNEL...",
		Short: "Print channels' messages as they arrive",
		Long:  "Print channels' messages as they arrive. If the peer restarts, tail goes on from where it was.",
		Args:  Arguments(1, -1),
	}
	flags := cmd.Flags()
	flags.String("after", "", "first catch up from this message `ID`, or from \"start\"")
	flags.Int("last", 0, "first print this many of each channel's newest messages")
	asJSON := flags.Bool("json", false, "print JSON Lines")
	cmd.MarkFlagsMutuallyExclusive("after", "last")
	return withPeer(cmd, func(ctx context.Context, peer apiclient.Client, channels []string) error {
		t := &tail{query: parameters(cmd, "after", "last"), out: newPrinter(*asJSON), ended: map[string]bool{}}
		t.query["channel"] = channels
		return UnlessSignalled(cmd, t.run(ctx, peer, cmd.Flag("peer").Value.String()))
	})
}

type tail struct {
	query url.Values
	out   printer
	ended map[string]bool
	// place is the id of the last event that had one.
	place    string
	bar      *progressbar.ProgressBar
	barShown bool
	drawn    time.Time
}

func (t *tail) run(ctx context.Context, peer apiclient.Client, peerDir string) error {
	for {
		err := apiclient.Retry(ctx, func() error { return t.follow(ctx, peer) })
		if _, final := errors.AsType[*httpapi.Problem](err); final || errors.Is(err, errAllEnded) || t.place == "" || ctx.Err() != nil {
			return err
		}
		if errors.Is(err, apiclient.ErrCutShort) {
			t.note("the peer has gone; waiting for it")
		}
		time.Sleep(reconnectTime)
		// A peer may come back on another port.
		if peer, err = apiclient.Load(peerDir); err != nil {
			return err
		}
	}
}

func (t *tail) follow(ctx context.Context, peer apiclient.Client) error {
	events, err := peer.Events(ctx, t.query, t.place)
	if err != nil {
		return err
	}
	defer events.Close()
	clear(t.ended)
	defer t.out.Flush()
	// Output goes out whenever the input runs dry: at once when live, in bulk when catching up.
	events.OnIdle = func() { cobra.CheckErr(t.out.Flush()) }
	for {
		event, err := events.Next()
		if err == nil {
			err = t.show(event)
		}
		if err != nil {
			return err
		}
		if event.ID != "" {
			t.place = event.ID
		}
	}
}

func (t *tail) show(event apiclient.Event) error {
	if event.Kind == httpapi.EventMessage {
		if t.barShown && t.out.toTerminal {
			// The bar shares the terminal, and comes back below the messages at the next report.
			t.barShown = false
			_ = t.bar.Clear()
		}
		return t.out.message(event.Data)
	}
	var notice httpapi.Notice
	if err := json.Unmarshal(event.Data, &notice); err != nil {
		return err
	}
	switch event.Kind {
	case httpapi.EventProgress:
		t.drawProgress(*notice.Progress)
	case httpapi.EventStatus:
		t.note("the peer is %s", notice.State)
	case httpapi.EventReset:
		t.note("%s was reset: the messages after #%d are gone, and their numbers will be used again", notice.Channel, notice.Cursor.Seq)
	case httpapi.EventExpired:
		t.note("retention has removed %s up to #%d", notice.Channel, notice.Cursor.Seq)
	case httpapi.EventDenied:
		t.note("%s has ended: %s", notice.Channel, notice.Detail)
		t.ended[notice.Channel] = true
		if !slices.ContainsFunc(t.query["channel"], func(channel string) bool { return !t.ended[channel] }) {
			return errAllEnded
		}
	}
	return nil
}

func (t *tail) note(format string, args ...any) {
	_ = t.out.Flush()
	fmt.Fprintln(os.Stderr, Printable(fmt.Sprintf(format, args...)))
}

func (t *tail) drawProgress(progress shardline.Progress) {
	if progress.Total == 0 || progress.Done < progress.Total && time.Since(t.drawn) < redrawTime || !isTerminal(os.Stderr) {
		return
	}
	t.drawn = time.Now()
	if t.bar == nil {
		t.bar = progressbar.NewOptions64(int64(progress.Total), progressbar.OptionSetWriter(os.Stderr),
			progressbar.OptionSetDescription("catching up"), progressbar.OptionShowCount(), progressbar.OptionClearOnFinish())
	}
	_ = t.out.Flush()
	t.bar.ChangeMax64(int64(progress.Total))
	_ = t.bar.Set64(int64(progress.Done))
	if t.barShown = progress.Done < progress.Total; !t.barShown {
		t.bar = nil
	}
}
