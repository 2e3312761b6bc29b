package client_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/base/underway"
	"github.com/shardline/shardline/internal/cli/httpapi"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/rig/testnet"
)

// fate is what becomes of a write's first try.
type fate string

const (
	isSaved      fate = "saved"
	isRefused    fate = "refused"
	isOverLimit  fate = "over the limit"
	losesAnswer  fate = "answer lost"
	losesAttempt fate = "attempt lost"
)

var fates = []fate{isSaved, isRefused, isOverLimit, losesAnswer, losesAttempt}

// stateWriter makes one write through a public interface, and returns its outcome as an HTTP status. An empty value clears.
type stateWriter func(channel string, entry shardline.StateKey, key, value string) int

func writerInGo(t *testing.T, peer *shardline.Peer) stateWriter {
	return func(channel string, entry shardline.StateKey, key, value string) int {
		var err error
		if value == "" {
			err = peer.ClearState(t.Context(), channel, entry, shardline.WithKey(key))
		} else {
			err = peer.SetState(t.Context(), channel, entry, []byte(value), shardline.WithKey(key))
		}
		switch {
		case err == nil:
			return http.StatusNoContent
		case errors.Is(err, shardline.ErrInvalid):
			return http.StatusBadRequest
		case errors.As(err, new(*shardline.RefusedError)):
			return http.StatusTooManyRequests
		case errors.As(err, new(*shardline.UnknownError)):
			return http.StatusServiceUnavailable
		}
		return http.StatusInternalServerError
	}
}

func writerOverHTTP(t *testing.T, peer *shardline.Peer) stateWriter {
	api := httpapi.New("token")
	api.Attach(peer)
	return writerOf(t, api)
}

func writerOf(t *testing.T, api *httpapi.Server) stateWriter {
	return func(channel string, entry shardline.StateKey, key, value string) int {
		method, query := http.MethodPut, url.Values{"channel": {channel}, "name": {entry.Name}, "about": {entry.About.String()}}
		if value == "" {
			method = http.MethodDelete
		}
		request := httptest.NewRequestWithContext(t.Context(), method, "http://localhost/v1/state?"+query.Encode(), strings.NewReader(value))
		request.Header = http.Header{"Authorization": {"Bearer token"}, "Idempotency-Key": {key}}
		answer := httptest.NewRecorder()
		api.ServeHTTP(answer, request)
		return answer.Code
	}
}

// sequencesOf returns every list of some items that has a length.
func sequencesOf[T any](items []T, length int) (all [][]T) {
	if length == 0 {
		return [][]T{nil}
	}
	for _, start := range sequencesOf(items, length-1) {
		for _, item := range items {
			all = append(all, append(slices.Clone(start), item))
		}
	}
	return all
}

// writtenEntry gets some writes, and then their repeats in one order.
type writtenEntry struct {
	shardline.StateKey
	values  []string
	repeats []int
	// latest is the last write that is known to be saved, or -1.
	latest int
}

// writtenEntries has every order of the repeats. In most, one of the writes is a clear.
func writtenEntries(writes, device int, about shardline.ID) (entries []*writtenEntry) {
	for _, order := range sequencesOf([]int{0, 1, 2}[:writes], writes) {
		if len(slices.Compact(slices.Sorted(slices.Values(order)))) == writes {
			values := []string{"a", "b", "c", "unused"}
			values[(device+len(entries))%len(values)] = ""
			entries = append(entries, &writtenEntry{shardline.StateKey{Name: fmt.Sprint(order), About: about}, values, order, -1})
		}
	}
	return entries
}

func (e *writtenEntry) want() string {
	if e.latest < 0 {
		return ""
	}
	return e.values[e.latest]
}

// orderDevice is a user's peer, whose first tries have the same fates in all its entries. Its name is also its host's and its channel's.
type orderDevice struct {
	name    string
	fates   []fate
	write   stateWriter
	restart func()
	reader  *shardline.Peer
	about   shardline.ID
	entries []*writtenEntry
}

func (d *orderDevice) values(t *testing.T) map[string]string {
	state, err := d.reader.State(t.Context(), shardline.StateQuery{Channel: d.name, About: []shardline.ID{d.about}})
	if err != nil {
		t.Error(err)
	}
	values := map[string]string{}
	for _, e := range state.Entries {
		values[e.Name] = string(e.Value)
	}
	return values
}

func (d *orderDevice) wantLatest(t *testing.T, after string) {
	values := d.values(t)
	for _, e := range d.entries {
		if values[e.Name] != e.want() {
			t.Errorf("%q, entry %s: after %s it has %q, not %q", d.fates, e.Name, after, values[e.Name], e.want())
		}
	}
}

// fill gives the user so many other entries a value, or clears them.
func (d *orderDevice) fill(round int, value string) {
	for i := range shardline.MaxEntriesAbout {
		d.write(d.name, shardline.StateKey{Name: fmt.Sprint("filler ", i), About: d.about}, fmt.Sprint(round, value), value)
	}
}

func (d *orderDevice) tryFirst(t *testing.T, round int) {
	fate := d.fates[round]
	if fate == isOverLimit {
		d.fill(round, "x")
		defer d.fill(round, "")
	}
	var writing sync.WaitGroup
	for _, e := range d.entries {
		want := http.StatusNoContent
		switch {
		case fate == isRefused:
			want = http.StatusTooManyRequests
		case fate == losesAnswer || fate == losesAttempt:
			want = http.StatusServiceUnavailable
		case fate == isOverLimit && e.values[round] == "":
			// Its clear would make room for the others.
			defer d.wantWrite(t, e, round, want, true)
			continue
		case fate == isOverLimit && e.want() == "":
			want = http.StatusBadRequest
		}
		write := func() { d.wantWrite(t, e, round, want, want == http.StatusNoContent || fate == losesAnswer) }
		if fate == isOverLimit {
			write()
		} else {
			writing.Go(write)
		}
	}
	writing.Wait()
}

func (d *orderDevice) wantWrite(t *testing.T, e *writtenEntry, which, status int, saves bool) {
	if got := d.write(d.name, e.StateKey, fmt.Sprint(which), e.values[which]); got != status {
		t.Errorf("%q, entry %s: write %d gave %d, not %d", d.fates, e.Name, which, got, status)
	} else if saves {
		e.latest = max(e.latest, which)
	}
}

func eachDevice(devices []*orderDevice, round int, act func(*orderDevice)) {
	var acting sync.WaitGroup
	for _, d := range devices {
		if round < len(d.fates) {
			acting.Go(func() { act(d) })
		}
	}
	acting.Wait()
}

// cutFor gives the devices' first tries in a round their fates. It returns when they can be made.
func cutFor(n *testnet.Network, devices []*orderDevice, round int) {
	fateOf := map[string]fate{}
	for _, d := range devices {
		if round < len(d.fates) {
			fateOf[d.name] = d.fates[round]
		}
	}
	offline := func(from, to string) bool { return fateOf[from] == isRefused || fateOf[to] == isRefused }
	n.Cables.Cut(offline)
	time.Sleep(20 * time.Second)
	n.Cables.Cut(func(from, to string) bool {
		return offline(from, to) || fateOf[from] == losesAttempt || fateOf[to] == losesAnswer
	})
}

func TestEverySequenceOfWritesEndsWithTheLatestThatIsSaved(t *testing.T) {
	t.Run("Go", func(t *testing.T) { playEverySequence(t, writerInGo, false) })
	t.Run("HTTP, with restarts", func(t *testing.T) { playEverySequence(t, writerOverHTTP, true) })
}

func playEverySequence(t *testing.T, writerFor func(*testing.T, *shardline.Peer) stateWriter, restarts bool) {
	t.Parallel()
	limits := func(l *netmap.Limits) { l.UserMessageBurst, l.ChannelMessageBurst = 1000, 1000 }
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 20 * time.Millisecond, Limits: limits}, func(t *testing.T, n *testnet.Network) {
		reader := n.Peer(t)
		var devices []*orderDevice
		sequences := slices.Concat(sequencesOf(fates, 1), sequencesOf(fates, 2))
		if !testing.Short() {
			sequences = append(sequences, sequencesOf(fates, 3)...)
		}
		for i, sequence := range sequences {
			d, options := &orderDevice{name: fmt.Sprint("device-", i), fates: sequence, reader: reader}, n.Options()
			if options.Dial, options.NoWait = n.Cables.Dial(d.name), true; restarts {
				options.Dir = t.TempDir()
			}
			open := func() *shardline.Peer { return n.Peer(t, func(o *shardline.Options) { *o = options }) }
			peer := open()
			d.restart = func() {
				must(0, peer.Close())(t)
				peer = open()
				d.write = writerFor(t, peer)
			}
			d.write, d.about = writerFor(t, peer), must(peer.Send(t.Context(), d.name, nil))(t).ID
			d.entries, devices = writtenEntries(len(sequence), i, d.about), append(devices, d)
		}
		for round := range 3 {
			cutFor(n, devices, round)
			eachDevice(devices, round, func(d *orderDevice) { d.tryFirst(t, round) })
			time.Sleep(15 * time.Second) // The attempts that are held up lapse.
			n.Cables.Heal()
			time.Sleep(20 * time.Second)
			eachDevice(devices, round, func(d *orderDevice) { d.wantLatest(t, fmt.Sprint("first try ", round)) })
		}
		for round := range 3 {
			for _, d := range devices {
				if restarts {
					d.restart()
				}
			}
			eachDevice(devices, round, func(d *orderDevice) {
				for _, e := range d.entries {
					d.wantWrite(t, e, e.repeats[round], http.StatusNoContent, true)
				}
				d.wantLatest(t, fmt.Sprint("repeat ", round))
			})
		}
	})
}

func TestAWriteThatFailsBeforeThePeerHasJoinedKeepsItsPlace(t *testing.T) {
	withAgent(t, func(t *testing.T, n *testnet.Network, agent *shardline.Peer) {
		api, options, begun := httpapi.New("token"), n.Options(), make(chan *shardline.Peer)
		options.Dial = n.Cables.Dial("starting")
		n.Cables.Freeze("starting")
		go func() {
			peer, _ := shardline.Open(underway.With(t.Context(), api.Begin), options)
			api.Attach(peer)
			begun <- peer
		}()
		mood := shardline.StateKey{Name: "mood", About: must(agent.Send(t.Context(), "club", nil))(t).ID}
		write := func(value string) int { return writerOf(t, api)("club", mood, value, value) }
		refused := write("first")
		n.Cables.Heal()
		peer := <-begun
		defer func() { must(0, peer.Close())(t) }()
		if got := []int{refused, write("second"), write("first")}; !slices.Equal(got, []int{429, 204, 204}) {
			t.Errorf("the writes gave %v", got)
		}
		wantState(t, agent, shardline.StateQuery{About: []shardline.ID{mood.About}}, "1 mood "+peer.Status().User+"=second")
	})
}

func TestTheOrderOfWritesOutlastsACrashAndDamage(t *testing.T) {
	testnet.OnVirtualTime(t, outboxNetwork, func(t *testing.T, n *testnet.Network) {
		dir, mood := t.TempDir(), shardline.StateKey{Name: "mood"}
		// The next run gets the folder as it is now, with nothing that Close might do to it.
		crash := func(peer *shardline.Peer) {
			synctest.Wait()
			crashed := t.TempDir()
			must(0, os.CopyFS(crashed, os.DirFS(dir)))(t)
			must(0, peer.Close())(t)
			dir = crashed
		}
		n.Cables.Freeze(testnet.Peers)
		peer := openDesktop(t, n, dir, "ada", access.Everything())
		go func() { _ = peer.SetState(t.Context(), "club", mood, []byte("first"), shardline.WithKey("k")) }()
		crash(peer)

		path := filepath.Join(dir, "writes-1.log")
		sound := must(os.ReadFile(path))(t)
		must(0, os.WriteFile(path, slices.Concat([]byte("garbage\n"), sound, sound[:len(sound)/2]), 0o600))(t)
		n.Cables.Heal()
		next := openDesktop(t, n, dir, "ada", access.Everything())
		set(t, next, mood, "second")
		crash(next)

		last := openDesktop(t, n, dir, "ada", access.Everything())
		set(t, last, mood, "first", shardline.WithKey("k"))
		wantState(t, last, shardline.StateQuery{}, "0 mood ada=second")
	})
}

// Answers come faster here than a busy peer notes its writes.
func TestTheOrderOfWritesOutlastsACrashJustAfterAnOutcome(t *testing.T) {
	const burst = 3
	config := testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 100 * time.Microsecond, Limits: func(l *netmap.Limits) {
		l.UserMessageRate, l.UserMessageBurst = 1, burst
	}}
	for _, crashAfter := range []string{"first", "second"} {
		t.Run(crashAfter, func(t *testing.T) {
			testnet.OnVirtualTime(t, config, func(t *testing.T, n *testnet.Network) {
				dir, mood := t.TempDir(), shardline.StateKey{Name: "mood"}
				peer := openDesktop(t, n, dir, "ada", access.Everything())
				busy := func(writes int) {
					time.Sleep(2 * burst * time.Second)
					for range writes {
						set(t, peer, shardline.StateKey{Name: "other"}, "busy")
					}
				}
				after := func(write string) {
					if crashed := t.TempDir(); write == crashAfter {
						synctest.Wait()
						must(0, os.CopyFS(crashed, os.DirFS(dir)))(t)
						must(0, peer.Close())(t)
						peer = openDesktop(t, n, crashed, "ada", access.Everything())
					}
				}
				busy(burst)
				if err := peer.SetState(t.Context(), "club", mood, []byte("first"), shardline.WithKey("k")); !errors.As(err, new(*shardline.RefusedError)) {
					t.Fatal("over the limit, a write gave", err)
				}
				after("first")
				busy(burst - 1)
				set(t, peer, mood, "second")
				after("second")
				busy(0)
				set(t, peer, mood, "first", shardline.WithKey("k"))
				wantState(t, peer, shardline.StateQuery{Prefix: "mood"}, "0 mood ada=second")
			})
		})
	}
}

func TestNamingItsOwnUserDoesNotChangeAWritesPlace(t *testing.T) {
	withAgent(t, func(t *testing.T, n *testnet.Network, agent *shardline.Peer) {
		mood := shardline.StateKey{Name: "mood"}
		n.Cables.Freeze(testnet.Peers)
		time.Sleep(time.Minute)
		if err := agent.SetState(t.Context(), "club", mood, []byte("first"), shardline.WithKey("k")); !errors.As(err, new(*shardline.RefusedError)) {
			t.Fatal("offline, a write gave", err)
		}
		n.Cables.Heal()
		time.Sleep(time.Minute)
		set(t, agent, mood, "second", shardline.As("backend"))
		set(t, agent, mood, "first", shardline.WithKey("k"))
		set(t, agent, mood, "first", shardline.WithKey("k"), shardline.As("backend"))
		wantState(t, agent, shardline.StateQuery{}, "0 mood backend=second")
	})
}
