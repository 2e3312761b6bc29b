package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/mobile"
	"github.com/shardline/shardline/test/e2e/cluster"
)

// phoneApp is the app's side of a mobile.Client. It turns what its handlers get into lines.
type phoneApp struct {
	t       *testing.T
	config  *mobile.Config
	grant   func(identity string) (string, error)
	offline atomic.Bool
	asked   atomic.Int32
	lines   chan string
}

func newPhoneApp(t *testing.T, c *cluster.Cluster) *phoneApp {
	config := mobile.NewConfig(c.Map().Network.String(), c.Map().Bridges[0].Web+",\r\n", t.TempDir(), "ada")
	return &phoneApp{t: t, config: config, lines: make(chan string, 100), grant: grantsForAda(c, access.Scope{Channels: []string{"club"}})}
}

func grantsForAda(c *cluster.Cluster, channels access.Scope) func(device string) (string, error) {
	network := c.Network()
	return func(device string) (string, error) {
		return network.Grant("ada", access.Grant{Identity: cluster.Must(identity.Parse(device)), Read: channels, Post: channels}, time.Hour)
	}
}

func (a *phoneApp) open() *mobile.Client {
	client := cluster.Must(mobile.Open(a.config, a))
	a.t.Cleanup(func() { must(client.Close()) })
	return client
}

func (a *phoneApp) Grant(identity string) (string, error) {
	if a.asked.Add(1); a.offline.Load() {
		return "", errors.New("the backend is down")
	}
	return a.grant(identity)
}

func (a *phoneApp) OnEvent(event *mobile.Event) error {
	switch event.Kind {
	case mobile.EventMessage:
		if a.lines <- event.Message.Text(); event.Message.Text() == "poison" {
			return errors.New("the app's own fault")
		}
	case mobile.EventEnded:
		a.lines <- "ended " + event.Failure.Code
	case mobile.EventCaughtUp:
		a.lines <- event.Kind
	}
	return nil
}

// afterSeq hides the messages that a subscription from now brings only while they are recent.
type afterSeq struct {
	*phoneApp
	seq int64
}

func (a afterSeq) OnEvent(event *mobile.Event) error {
	if event.Message != nil && event.Message.Seq <= a.seq {
		return nil
	}
	return a.phoneApp.OnEvent(event)
}

func (a *phoneApp) OnPost(post *mobile.Post) error {
	if a.lines <- post.State + " " + post.Text(); post.Failure != nil {
		a.lines <- post.Failure.Code
	}
	return nil
}

// want takes the next lines. It passes over caught_up, unless that is wanted.
func (a *phoneApp) want(lines ...string) {
	a.t.Helper()
	for patience := patient(a.t); len(lines) > 0; {
		select {
		case got := <-a.lines:
			if got == lines[0] {
				lines = lines[1:]
			} else if got != mobile.EventCaughtUp {
				a.t.Fatalf("the app got %q, and not %q", got, lines)
			}
		case <-patience.Done():
			a.t.Fatalf("the app has not got %q", lines)
		}
	}
}

func awaitPhone(t *testing.T, client *mobile.Client, status string) {
	t.Helper()
	cluster.Eventually(t, func() error { return containing(fmt.Sprint(*client.Status()), status) })
}

func wantCode(t *testing.T, code string, err error) {
	t.Helper()
	if err == nil || mobile.FailureOf(err).Code != code {
		t.Errorf("got %v, and not %s", err, code)
	}
}

func TestAPhoneGoesOnFromItsStoredCursorAndRestsInTheBackground(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	app, bob := newPhoneApp(t, c), c.Open(c.Options("bob"))
	say := func(text string) { cluster.Must(bob.Send(patient(t), "club", []byte(text))) }
	say("one")
	client := app.open()
	cluster.Must(client.Subscribe("club", &mobile.SubscribeOptions{Last: 1}, app))
	app.want("one", mobile.EventCaughtUp)
	client.OnPost(app)
	client.Background()
	say("two")
	cluster.Must(client.SendText("club", "three"))
	app.want("saved three")
	awaitPhone(t, client, mobile.StateBackground)
	cluster.Eventually(t, func() error {
		if text := c.Operate("status", "--user", "ada"); strings.Contains(text, "primary") {
			return errors.New(text)
		}
		return nil
	})
	client.Foreground()
	client.NetworkChanged()
	app.want("two", "three")
	say("poison")
	app.want("poison", "ended handler")
	if must(client.Close()); app.asked.Load() != 1 {
		t.Errorf("the backend was asked %d times", app.asked.Load())
	}

	client = app.open()
	cluster.Must(client.Subscribe("club", nil, app))
	app.want("poison", "ended handler")
	cluster.WriteFile(cluster.Must(filepath.Glob(app.config.Dir + "/cursors/*"))[0], "AQEAAgD")
	_, err := client.Subscribe("club", nil, app)
	wantCode(t, mobile.CodeOther, err)
	must(client.Forget("club"))
	cluster.Must(client.Subscribe("club", nil, afterSeq{app, 4}))
	app.want(mobile.EventCaughtUp)
	say("four")
	app.want("four")
}

func TestAPhoneThatStartsWithoutItsBackendLosesNothing(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	app := newPhoneApp(t, c)
	app.offline.Store(true)
	client := app.open()
	cluster.Must(client.Subscribe("club", &mobile.SubscribeOptions{From: mobile.FromStart}, app))
	cluster.Must(client.SendText("club", "one"))
	if cluster.Must(client.Cancel("club", cluster.Must(client.SendText("club", "regretted")).Key)) {
		t.Error("a post may have been saved without a grant")
	}
	cluster.Must(client.SendText("club", "two"))
	awaitPhone(t, client, "the backend is down")
	// It takes as long to fail as the subscription's first try.
	_, err := client.History(mobile.NewQuery("club"))
	wantCode(t, mobile.CodeUnavailable, err)
	app.offline.Store(false)
	app.want("one", "two")

	cluster.Must(client.Subscribe("secret", nil, app))
	app.want("ended denied")
	// The first device may still be about to hear of its earlier posts.
	second := newPhoneApp(t, c).open()
	second.OnPost(app)
	cluster.Must(second.SendText("secret", "psst"))
	app.want("failed psst", mobile.CodeDenied)
	if left := cluster.Must(second.Outbox()); left.Size() != 1 || left.Get(0).State != mobile.PostFailed || left.Get(1) != nil {
		t.Errorf("the outbox has %d posts", left.Size())
	}

	_, twice := client.Subscribe("club", nil, app)
	_, badCursor := client.Subscribe("other", &mobile.SubscribeOptions{From: "AQEAAgD"}, app)
	_, badLimit := client.History(&mobile.Query{Channel: "club", Limit: 10_001})
	_, noQuery := client.State(nil)
	_, noURL := mobile.Open(mobile.NewConfig(app.config.Network, "127.0.0.1:7400", os.DevNull, "ada"), app)
	for _, err := range []error{twice, badCursor, badLimit, noQuery, noURL, client.SetState("club", nil, nil), client.Delete("club", ""), client.Forget("club")} {
		wantCode(t, mobile.CodeInvalid, err)
	}
	must(client.Close())
	_, err = client.SendText("club", "late")
	wantCode(t, mobile.CodeClosed, err)
}

func TestAPhoneDoesNotStoreACursorThatHasNotMoved(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	app, bob := newPhoneApp(t, c), c.Open(c.Options("bob"))
	visit := func(lines ...string) string {
		client := app.open()
		cluster.Must(client.Subscribe("club", nil, app))
		app.want(append(lines, mobile.EventCaughtUp)...)
		must(client.Close())
		return cluster.Must(filepath.Glob(app.config.Dir + "/cursors/*"))[0]
	}
	visit()
	cluster.Must(bob.Send(patient(t), "club", []byte("one")))
	path, longAgo := visit("one"), time.Unix(1e9, 0)
	must(os.Chtimes(path, longAgo, longAgo))
	if written := cluster.Must(os.Stat(visit())).ModTime(); !written.Equal(longAgo) {
		t.Error("the cursor was written again, at", written)
	}
	cluster.Must(bob.Send(patient(t), "club", []byte("two")))
	visit("two")
}
