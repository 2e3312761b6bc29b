package client_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/rig/testnet"
)

var outboxNetwork = testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 40 * time.Millisecond}

func openDesktop(t *testing.T, network *testnet.Network, dir, user string, scope access.Scope) *shardline.Peer {
	return network.Peer(t, func(o *shardline.Options) {
		o.Dir, o.NoWait, o.Grant = dir, true, network.Grant(user, scope, time.Hour)
	})
}

func textsIn(t *testing.T, network *testnet.Network, channel string) (texts []string) {
	for message, err := range network.Peer(t).History(t.Context(), shardline.Query{Channel: channel}).Messages() {
		texts = append(texts, string(must(message.Payload, err)(t)))
	}
	return texts
}

func TestAnOutboxKeepsItsPostsInOrderThroughCrashesRefusalsAndOutages(t *testing.T) {
	t.Parallel()
	config := outboxNetwork
	config.Limits = func(l *netmap.Limits) { l.UserMessageRate, l.UserMessageBurst = 10, 10 }
	testnet.OnVirtualTime(t, config, func(t *testing.T, network *testnet.Network) {
		dir := t.TempDir()
		var sent []string
		for run := range 6 {
			peer := openDesktop(t, network, dir, "ada", access.Everything())
			outbox := must(peer.OpenOutbox("ada"))(t)
			for range 15 {
				sent = append(sent, fmt.Sprint(len(sent)))
				must(outbox.Send("club", []byte(sent[len(sent)-1])))(t)
				time.Sleep(time.Duration(run) * 13 * time.Millisecond)
			}
			// The next run gets the folder as it is now, with nothing that Close might do to it.
			synctest.Wait()
			crashed := t.TempDir()
			must(0, os.CopyFS(crashed, os.DirFS(dir)))(t)
			must(0, peer.Close())(t)
			dir = crashed
		}
		outbox := must(openDesktop(t, network, dir, "ada", access.Everything()).OpenOutbox("ada"))(t)
		time.Sleep(time.Second)
		network.Cables.Cut(func(from, to string) bool { return from == testnet.Peers || to == testnet.Peers })
		time.Sleep(time.Minute)
		left := outbox.Posts()
		network.Cables.Heal()
		for _, post := range left {
			must(post.Wait(t.Context()))(t)
		}
		files := must(os.ReadDir(filepath.Join(dir, "outbox")))(t)
		if got := textsIn(t, network, "club"); !slices.Equal(got, sent) || len(left) == 0 || len(files) > 0 {
			t.Errorf("%d posts met the outage, %d files are left, and the channel has %v", len(left), len(files), got)
		}
	})
}

func TestAFailedOrCancelledPostIsNotSentAfterARestart(t *testing.T) {
	testnet.OnVirtualTime(t, outboxNetwork, func(t *testing.T, network *testnet.Network) {
		dir := t.TempDir()
		peer := openDesktop(t, network, dir, "ada", access.Scope{Channels: []string{"lobby"}})
		outbox := must(peer.OpenOutbox("ada"))(t)
		if must(must(outbox.Send("club", []byte("regretted")))(t).Cancel())(t) {
			t.Error("a post that never left may be saved")
		}
		if _, err := must(outbox.Send("club", []byte("let me in")))(t).Wait(t.Context()); !errors.As(err, new(*shardline.DeniedError)) {
			t.Fatalf("the post got %v", err)
		}
		must(0, peer.Close())(t)

		outbox = must(openDesktop(t, network, dir, "ada", access.Everything()).OpenOutbox("ada"))(t)
		time.Sleep(10 * time.Second)
		left := outbox.Posts()
		if got := textsIn(t, network, "club"); len(got) > 0 || len(left) != 1 || !errors.As(left[0].Err(), new(*shardline.DeniedError)) {
			t.Fatalf("the channel has %v, and the outbox %v", got, left)
		}
		retry := func() *shardline.Post {
			return must(outbox.Send(left[0].Channel(), left[0].Payload(), shardline.WithKey(left[0].Key())))(t)
		}
		post := retry()
		if again := retry(); again != post || must(post.Wait(t.Context()))(t).Seq != 1 || len(outbox.Posts()) > 0 || !must(post.Cancel())(t) {
			t.Errorf("after its retry the outbox has %v", outbox.Posts())
		}
	})
}

func TestAnOutboxSendsNothingInAnotherUsersName(t *testing.T) {
	testnet.OnVirtualTime(t, outboxNetwork, func(t *testing.T, network *testnet.Network) {
		dir := t.TempDir()
		peer := openDesktop(t, network, dir, "bob", access.Everything())
		post := must(must(peer.OpenOutbox("ada"))(t).Send("club", []byte("from ada")))(t)
		time.Sleep(10 * time.Second)
		if must(0, peer.Close())(t); !errors.Is(post.Err(), shardline.ErrClosed) {
			t.Errorf("the post got %v", post.Err())
		}
		_, err := openDesktop(t, network, dir, "bob", access.Everything()).OpenOutbox("bob")
		if got := textsIn(t, network, "club"); len(got) > 0 || err == nil || !strings.Contains(err.Error(), "another user") {
			t.Errorf("the channel has %v, and bob's outbox opened with %v", got, err)
		}
	})
}

func TestAPostOnItsWayWaitsWhileItsUserIsSignedOut(t *testing.T) {
	t.Parallel()
	for name, other := range map[string]string{"another user signs in": "bob", "the backend fails": ""} {
		t.Run(name, func(t *testing.T) {
			testnet.OnVirtualTime(t, outboxNetwork, func(t *testing.T, network *testnet.Network) { signOutDuringAnOutage(t, network, other) })
		})
	}
}

func signOutDuringAnOutage(t *testing.T, network *testnet.Network, other string) {
	var signedIn atomic.Pointer[string]
	signedIn.Store(new("ada"))
	peer := network.Peer(t, func(o *shardline.Options) {
		o.Dir, o.Grant = t.TempDir(), func(ctx context.Context, identity string) (string, error) {
			if user := *signedIn.Load(); user != "" {
				return network.Grant(user, access.Everything(), time.Minute)(ctx, identity)
			}
			return "", errors.New("the backend is down")
		}
	})
	outbox := must(peer.OpenOutbox("ada"))(t)
	network.Cables.Cut(func(from, to string) bool { return from == testnet.Peers || to == testnet.Peers })
	time.Sleep(30 * time.Second)
	post := must(outbox.Send("club", []byte("from ada")))(t)
	signedIn.Store(&other)
	time.Sleep(2 * time.Minute)
	network.Cables.Heal()
	time.Sleep(2 * time.Minute)
	signedIn.Store(new("ada"))
	time.Sleep(2 * time.Minute)
	var authors []string
	for message, err := range network.Peer(t).History(t.Context(), shardline.Query{Channel: "club"}).Messages() {
		authors = append(authors, must(message.User, err)(t))
	}
	if !slices.Equal(authors, []string{"ada"}) || post.Err() != nil {
		t.Errorf("the post got %v, and was saved as %v's", post.Err(), authors)
	}
}

func TestARepeatOfAPostThatWasCancelledInDoubtMayBeSavedAfterARestart(t *testing.T) {
	testnet.OnVirtualTime(t, outboxNetwork, func(t *testing.T, network *testnet.Network) {
		dir := t.TempDir()
		peer := openDesktop(t, network, dir, "ada", access.Everything())
		outbox := must(peer.OpenOutbox("ada"))(t)
		time.Sleep(10 * time.Second)
		network.Cables.Cut(func(_, to string) bool { return to == testnet.Peers })
		post := must(outbox.Send("lobby", []byte("hello")))(t)
		time.Sleep(time.Second)
		first := must(post.Cancel())(t)
		must(0, peer.Close())(t)

		outbox = must(openDesktop(t, network, dir, "ada", access.Everything()).OpenOutbox("ada"))(t)
		again := must(must(outbox.Send("lobby", []byte("hello"), shardline.WithKey(post.Key())))(t).Cancel())(t)
		other := must(must(outbox.Send("lobby", []byte("hello")))(t).Cancel())(t)
		network.Cables.Heal()
		if got := textsIn(t, network, "lobby"); len(got) != 1 || !first || !again || other {
			t.Errorf("the channel has %v. Maybe saved: the post %v, its repeat %v, another post %v", got, first, again, other)
		}
	})
}

func TestTheHandleOfAFailedPostCancelsItsRepeat(t *testing.T) {
	testnet.OnVirtualTime(t, outboxNetwork, func(t *testing.T, network *testnet.Network) {
		peer := openDesktop(t, network, t.TempDir(), "ada", access.Scope{Channels: []string{"lobby"}})
		outbox := must(peer.OpenOutbox("ada"))(t)
		send := func(key string) *shardline.Post {
			return must(outbox.Send("club", []byte(key), shardline.WithKey(key)))(t)
		}
		saved, regretted := send("saved"), send("regretted")
		for _, post := range []*shardline.Post{saved, regretted} {
			if _, err := post.Wait(t.Context()); !isDenial(err) {
				t.Fatal("the post got", err)
			}
		}
		wider := access.Grant{Identity: peer.Status().Identity, Post: access.Everything()}
		must(0, peer.AddGrant(must(access.Issue(network.Issuer, "ada", wider, time.Now(), time.Hour))(t)))(t)
		time.Sleep(time.Second)
		must(send("saved").Wait(t.Context()))(t)
		if !must(saved.Cancel())(t) {
			t.Error("the first handle says that the post is not saved")
		}
		repeat := send("regretted")
		if must(regretted.Cancel())(t); !errors.Is(repeat.Err(), shardline.ErrCancelled) || len(outbox.Posts()) > 0 {
			t.Errorf("the repeat got %v, and the outbox has %v", repeat.Err(), outbox.Posts())
		}
	})
}

func TestAnOutboxGoesOnWhenSlowModeIsLifted(t *testing.T) {
	testnet.OnVirtualTime(t, outboxNetwork, func(t *testing.T, network *testnet.Network) {
		network.Amend(t, func(m *netmap.Map) { m.OwnLimits = netmap.OwnLimits{{Name: "club", SlowSeconds: 3600}} })
		outbox := must(openDesktop(t, network, t.TempDir(), "ada", access.Everything()).OpenOutbox("ada"))(t)
		must(must(outbox.Send("club", []byte("first")))(t).Wait(t.Context()))(t)
		second := must(outbox.Send("club", []byte("second")))(t)
		if time.Sleep(time.Minute); len(outbox.Posts()) != 1 {
			t.Fatal("slow mode let the post through")
		}
		network.Amend(t, func(m *netmap.Map) { m.OwnLimits = nil })
		lifted := time.Now()
		if must(second.Wait(t.Context()))(t); time.Since(lifted) > 5*time.Second {
			t.Errorf("the post was saved %v later", time.Since(lifted))
		}
	})
}
