package client_test

import (
	"errors"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/test/rig/testnet"
)

// A use of "den" begins, and returns a wait for its outcome. One that reads succeeds with the channel's first post.
var usesOfDen = map[string]func(*testing.T, *phone) func() error{
	"post": func(t *testing.T, p *phone) func() error {
		return func() error { _, err := p.Send(t.Context(), "den", nil); return err }
	},
	"read": func(t *testing.T, p *phone) func() error {
		return func() error { _, err := p.Heads(t.Context(), []string{"den"}); return err }
	},
	"read of state": func(t *testing.T, p *phone) func() error {
		return func() error { _, err := p.State(t.Context(), shardline.StateQuery{Channel: "den"}); return err }
	},
	"write of state": func(t *testing.T, p *phone) func() error {
		return func() error { return p.SetState(t.Context(), "den", shardline.StateKey{Name: "mood"}, nil) }
	},
	"listener": func(t *testing.T, p *phone) func() error {
		l := must(p.Listen("den"))(t)
		return func() error {
			must(0, p.writer.Signal(t.Context(), "den", []byte("typing"), 0))(t)
			time.Sleep(time.Second)
			for event, err := range l.Events(testnet.Context(t)) {
				if event.Kind == shardline.EventDenied || err != nil || event.Kind == shardline.EventSignal {
					return errors.Join(err, event.Err)
				}
			}
			return errors.New("the listener has no more events")
		}
	},
	"watch": func(t *testing.T, p *phone) func() error {
		w := must(p.Watch([]string{"den"}, shardline.WatchOptions{}))(t)
		return func() error {
			for event, err := range w.Events(testnet.Context(t)) {
				if _, denied := errors.AsType[*shardline.DeniedError](event.Err); denied || err != nil || event.Head.Seq == 1 {
					return errors.Join(err, event.Err)
				}
			}
			return errors.New("the watch has no more events")
		}
	},
	"subscription": func(t *testing.T, p *phone) func() error {
		s, err := p.Subscribe(t.Context(), map[string]shardline.Position{"den": shardline.Start()})
		return func() error {
			if err != nil {
				return err
			}
			for event, err := range s.Events(testnet.Context(t)) {
				if event.Kind == shardline.EventDenied || err != nil || event.Message.Seq == 1 {
					return errors.Join(err, event.Err)
				}
			}
			return errors.New("the subscription has no more events")
		}
	},
}

func expectPromptDenial(t *testing.T, outcome func() error) {
	t.Helper()
	began := time.Now()
	err := outcome()
	if _, denied := errors.AsType[*shardline.DeniedError](err); !denied || time.Since(began) > 5*time.Second {
		t.Fatalf("after %v, the outcome is %v", time.Since(began), err)
	}
}

func TestARevokedPeerAsksItsBackendBeforeItDeniesARead(t *testing.T) {
	t.Parallel()
	for name, use := range usesOfDen {
		t.Run(name, func(t *testing.T) {
			for _, lasts := range []time.Duration{5 * time.Second, 20 * time.Second, 50 * time.Second} {
				withPhone(t, func(t *testing.T, p *phone) {
					hourly := p.network.Grant("ada", access.Everything(), time.Hour)
					cached := repeating(must(hourly(t.Context(), p.Status().Identity.String()))(t))
					p.renewWith(cached)
					p.beRevoked(t, new("den"))
					// The backend goes on giving the revoked grant, as a peer's grant file does.
					p.setBackend(cached)
					post(t, p.writer, "den", 1, 1)
					time.Sleep(lasts)
					expectPromptDenial(t, use(t, p))
					p.setBackend(hourly)
					time.Sleep(time.Millisecond)
					must(0, use(t, p)())(t)
				})
			}
		})
	}
}

func TestAPeerAsksItsBackendForTheChannelOfAnAddedGrantThatHasEnded(t *testing.T) {
	t.Parallel()
	const life = 10 * time.Second
	for name, use := range usesOfDen {
		for _, backend := range []string{"grants", "leaves out", "fails", "hangs"} {
			t.Run(name+"/"+backend, func(t *testing.T) {
				withPhone(t, func(t *testing.T, p *phone) {
					narrow := p.network.Grant("ada", access.Scope{Channels: []string{"club"}}, time.Hour)
					p.renewWith(narrow)
					time.Sleep(phoneGrantLife)
					added := p.network.Grant("ada", access.Scope{Channels: []string{"den"}}, life)
					must(0, p.AddGrant(must(added(t.Context(), p.Status().Identity.String()))(t)))(t)
					wide := p.network.Grant("ada", access.Everything(), time.Hour)
					p.setBackend(map[string]grantFunc{"grants": wide, "leaves out": narrow, "fails": failing, "hangs": hanging}[backend])
					outcome := use(t, p)
					time.Sleep(life + 100*time.Millisecond)
					if backend != "grants" {
						expectPromptDenial(t, outcome)
						return
					}
					// This drops the grant that has ended.
					must(0, p.AddGrant(grantFor(t, p.network, p.Peer, "ada", "attic")))(t)
					time.Sleep(2 * time.Second)
					post(t, p.writer, "den", 1, 1)
					must(0, outcome())(t)
				})
			})
		}
	}
}
