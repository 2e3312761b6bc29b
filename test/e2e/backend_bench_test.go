package e2e

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/test/e2e/cluster"
)

// timeCalls prints the median and the slowest of some calls.
func timeCalls(name string, count int, call func(i int)) {
	var took []time.Duration
	for i := range count {
		began := time.Now()
		call(i)
		took = append(took, time.Since(began).Round(10*time.Microsecond))
	}
	slices.Sort(took)
	fmt.Printf("%s: median %v, slowest %v\n", name, took[count/2], took[count-1])
}

// fillState has 2,000 users write to uneven channels: for each post an edit or a reaction, and three read markers.
func fillState(b *testing.B, backend *shardline.Peer, posts int) []shardline.Ack {
	acks, writers := make([]shardline.Ack, posts), new(errgroup.Group)
	writers.SetLimit(128)
	zipf := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.1, 8, 999)
	for i := range acks {
		channel, user := fmt.Sprint("c", zipf.Uint64()), fmt.Sprint("user-", rand.N(2000))
		writers.Go(func() (err error) {
			text := prose(rand.New(rand.NewPCG(uint64(i), 0)))
			acks[i], err = backend.Send(b.Context(), channel, text, shardline.As(user))
			if err == nil {
				err = backend.SetState(b.Context(), channel, shardline.StateKey{Name: "m/edit", About: acks[i].ID}, text[:rand.N(len(text)/4)], shardline.As(user))
			}
			for marker := 0; marker < 3 && err == nil; marker++ {
				err = backend.SetState(b.Context(), "private/"+user, shardline.StateKey{Name: "read/" + channel}, []byte("marker"), shardline.As(user))
			}
			return err
		})
	}
	must(writers.Wait())
	return acks
}

func countChanges(b *testing.B, backend *shardline.Peer, filter shardline.StateFilter) (count int) {
	tail := cluster.Must(backend.Tail(b.Context(), shardline.TailStart, shardline.WithState(filter)))
	defer tail.Close()
	for event, err := range tail.Events(b.Context()) {
		if must(err); event.Kind == shardline.EventCaughtUp {
			break
		} else if event.Kind == shardline.EventState {
			count++
		}
	}
	return count
}

// BenchmarkBackend times state in tails and exports, single messages and presence, in Go, over HTTP and as commands.
func BenchmarkBackend(b *testing.B) {
	const posts, online = 30_000, 500
	c := cluster.Up(b, cluster.Size{Shards: 4, Bridges: 4, Peers: 1})
	liftBudgets(c)
	c.Operate("network", "set", "--user-read-rate", "1000000")
	backend := c.Open(c.OptionsWith("backend", access.Grant{Read: access.Everything(), Post: access.Everything(), ActFor: true, Tail: true, Presence: true}, time.Hour))
	acks, api := fillState(b, backend, posts), c.Peers[0]
	timeCalls("tail of messages alone", 3, func(int) { tailUntilCaughtUp(b.Context(), backend) })
	timeCalls("tail with all state", 3, func(int) { countChanges(b, backend, shardline.StateFilter{}) })
	timeCalls("tail without markers", 3, func(int) {
		if count := countChanges(b, backend, shardline.StateFilter{Except: []string{"read/"}}); count != posts {
			b.Fatal(count, "edits")
		}
	})
	timeCalls("tail without markers, over HTTP", 3, func(int) {
		events := cluster.Must(api.Client.Tail(b.Context(), url.Values{"after": {"start"}, "state": {"true"}, "state_except": {"read/"}}, ""))
		defer events.Close()
		for kind := ""; kind != "caught_up"; {
			kind = cluster.Must(events.Next()).Kind
		}
	})
	for _, args := range []string{"export", "export --state", "export --user user-7"} {
		var text string
		timeCalls(args, 3, func(int) { text = c.Operate(strings.Fields(args)...) })
		fmt.Print("  ", text[strings.LastIndex(text, `{"end"`):])
	}
	timeCalls("one message", 500, func(int) {
		if ack := acks[rand.N(posts)]; cluster.Must(backend.Message(b.Context(), ack.Channel, ack.ID)).ID != ack.ID {
			b.Fatal("another message than", ack.ID)
		}
	})
	timeCalls("one message, over HTTP", 500, func(int) {
		ack := acks[rand.N(posts)]
		cluster.History(b, api, url.Values{"channel": {ack.Channel}, "id": {ack.ID.String()}})
	})
	var users []string
	for i := range shardline.MaxPresenceUsers {
		if users = append(users, fmt.Sprint("user-", i)); i < online {
			c.Open(c.Options(users[i]))
		}
	}
	for _, some := range [][]string{users[:1], users} {
		timeCalls(fmt.Sprint("presence of ", len(some)), 200, func(int) {
			if at := slices.IndexFunc(cluster.Must(backend.Presence(b.Context(), some)), func(p shardline.Presence) bool { return !p.Online }); at != online && at >= 0 {
				b.Fatal(some[at], "is not online")
			}
		})
		timeCalls(fmt.Sprint("presence of ", len(some), ", over HTTP"), 200, func(int) {
			request := cluster.Must(http.NewRequest(http.MethodPost, api.API+"/v1/presence", strings.NewReader(`{"users":["`+strings.Join(some, `","`)+`"]}`)))
			request.Header.Set("Authorization", "Bearer "+api.Token)
			answer := cluster.Must(http.DefaultClient.Do(request)) //nolint:bodyclose // The next line does.
			defer answer.Body.Close()
			if cluster.Must(io.Copy(io.Discard, answer.Body)); answer.StatusCode != http.StatusOK {
				b.Fatal(answer.Status)
			}
		})
	}
}
