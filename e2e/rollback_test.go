package e2e

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/e2e/cluster"
	"github.com/shardline/shardline/internal/httpapi"
	"github.com/shardline/shardline/internal/localnet"
)

const keptPosts, lostPosts = 3, 5

// newPosts is how many each channel gets after the rollback. Its name says where that leaves a
// cursor on the last lost message.
var newPosts = map[string]int{"quiet": 0, "ahead": 2, "level": lostPosts, "overtaken": lostPosts + 3}

// rollback is a network whose shard 0 goes back to snapshots of whole hosts. Shard 1 has other bridges.
type rollback struct {
	*cluster.Cluster
	t                *testing.T
	seats, outsiders []*cluster.Node
	channels         []string
	writer           *shardline.Peer
	snapshots        string
	// saved is each channel as it should be now.
	saved map[string][]shardline.ID
	// offline keeps the peers that copy channels from dialling.
	offline atomic.Bool
}

func newRollback(t *testing.T) *rollback {
	r := &rollback{Cluster: cluster.Up(t, cluster.Size{Shards: 2, Bridges: 6, Peers: 2}), t: t, snapshots: t.TempDir(), saved: map[string][]shardline.ID{}}
	m := r.Map()
	for _, bridge := range r.Bridges {
		if m.HasSeat(bridge.Name, 0) {
			r.seats = append(r.seats, bridge)
		} else {
			r.outsiders = append(r.outsiders, bridge)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(newPosts)) {
		r.channels = append(r.channels, localnet.ChannelIn(m, 0, name))
	}
	options := r.Options("writer")
	options.Shard = new(0)
	r.writer = r.Open(options)
	return r
}

func (r *rollback) post(stage string, count func(kind string) int) {
	for _, channel := range r.channels {
		kind, _, _ := strings.Cut(channel, "-")
		for i := range count(kind) {
			cluster.Eventually(r.t, func() error {
				ack, err := r.writer.Send(patient(r.t), channel, nil, shardline.WithKey(fmt.Sprint(stage, i)))
				if err == nil {
					r.saved[channel] = append(r.saved[channel], ack.ID)
				}
				return err
			})
		}
	}
}

func (r *rollback) hostFiles(bridge *cluster.Node) []string {
	mapFile := filepath.Join(r.Dir, "config", bridge.Name+".map")
	return []string{mapFile, mapFile + ".witness"}
}

// snapshot copies the first hosts. Any other is down from then on.
func (r *rollback) snapshot(hosts int) {
	eachNode(r.seats, (*cluster.Node).Kill)
	for _, bridge := range r.seats[:hosts] {
		must(os.CopyFS(filepath.Join(r.snapshots, bridge.Name), os.DirFS(bridge.Dir)))
		for _, file := range r.hostFiles(bridge) {
			copyFile(filepath.Join(r.snapshots, filepath.Base(file)), file)
		}
	}
	eachNode(r.seats, (*cluster.Node).Launch)
	eachNode(r.seats, (*cluster.Node).AwaitReady)
	eachNode(r.seats[hosts:], (*cluster.Node).Kill)
}

func (r *rollback) restore(hosts int) {
	eachNode(r.seats[:hosts], (*cluster.Node).Kill)
	for _, bridge := range r.seats[:hosts] {
		bridge.Wipe()
		must(os.CopyFS(bridge.Dir, os.DirFS(filepath.Join(r.snapshots, bridge.Name))))
		for _, file := range r.hostFiles(bridge) {
			copyFile(file, filepath.Join(r.snapshots, filepath.Base(file)))
		}
	}
	eachNode(r.seats, (*cluster.Node).Launch)
	for channel, ids := range r.saved {
		r.saved[channel] = slices.Clone(ids[:keptPosts])
	}
}

func copyFile(to, from string) { cluster.WriteFile(to, string(cluster.Must(os.ReadFile(from)))) }

func eachNode(nodes []*cluster.Node, do func(*cluster.Node)) {
	for _, node := range nodes {
		do(node)
	}
}

func (r *rollback) open(shard int, listener net.Listener) *shardline.Peer {
	options := r.Options("reader")
	options.Shard, options.Listener = &shard, listener
	options.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		if r.offline.Load() {
			return nil, errors.New("offline")
		}
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	return r.Open(options)
}

// localCopy is what an application holds if it does as the events say.
type localCopy struct {
	name string
	// update takes in any events that have come.
	update func()

	mu      sync.Mutex
	ids     map[string][]shardline.ID
	cursors map[string]shardline.Position
	resets  map[string][]uint64
}

func newCopy(name string) *localCopy {
	return &localCopy{name: name, update: func() {}, ids: map[string][]shardline.ID{}, cursors: map[string]shardline.Position{}, resets: map[string][]uint64{}}
}

func (c *localCopy) add(channel string, id shardline.ID) { c.ids[channel] = append(c.ids[channel], id) }

func (c *localCopy) reset(channel string, seq uint64) {
	c.ids[channel], c.resets[channel] = c.ids[channel][:min(int(seq), len(c.ids[channel]))], append(c.resets[channel], seq)
}

// subscribe goes on from the copy's cursors, until stop.
func (r *rollback) subscribe(c *localCopy, peer *shardline.Peer) (stop func()) {
	from := map[string]shardline.Position{}
	for _, channel := range r.channels {
		from[channel] = shardline.Start()
	}
	maps.Copy(from, c.cursors)
	subscription := cluster.Must(peer.Subscribe(patient(r.t), from))
	var reading sync.WaitGroup
	reading.Go(func() {
		for event, err := range subscription.Events(context.Background()) {
			if err != nil {
				return
			}
			c.mu.Lock()
			if event.Channel != "" {
				c.cursors[event.Channel] = shardline.At(event.Cursor)
			}
			switch event.Kind {
			case shardline.EventMessage:
				c.add(event.Channel, event.Message.ID)
			case shardline.EventReset:
				c.reset(event.Channel, event.Cursor.Seq)
			default:
			}
			c.mu.Unlock()
		}
	})
	stop = func() { subscription.Close(); reading.Wait() }
	r.t.Cleanup(stop)
	return stop
}

// stream copies over the HTTP API.
func (r *rollback) stream(name string, peer *cluster.Node) (*localCopy, *cluster.Reader) {
	c, reader := newCopy(name), cluster.NewReader(r.t, peer, url.Values{"channel": r.channels})
	c.update = func() {
		clear(c.ids)
		clear(c.resets)
		deliveries, resets, taken := reader.Deliveries(), reader.Notices(httpapi.EventReset), 0
		take := func(upTo int) {
			for ; taken < min(upTo, len(deliveries)); taken++ {
				c.add(deliveries[taken].Channel, deliveries[taken].ID)
			}
		}
		for _, reset := range resets {
			take(reset.Delivered)
			c.reset(reset.Channel, reset.Cursor.Seq)
		}
		take(len(deliveries))
	}
	return c, reader
}

// faults lists the copies that differ from what is saved, or that have not had just these resets.
func (r *rollback) faults(copies []*localCopy, resets []uint64) (faults error) {
	for _, c := range copies {
		c.mu.Lock()
		c.update()
		for _, channel := range r.channels {
			got, want := c.ids[channel], r.saved[channel]
			if !slices.Equal(got, want) || !slices.Equal(c.resets[channel], resets) {
				right := len(slices.DeleteFunc(slices.Clone(got), func(id shardline.ID) bool { return !slices.Contains(want, id) }))
				faults = errors.Join(faults, fmt.Errorf("%s, %s: has %d of %d messages and %d lost ones, after resets to %v", c.name, channel, right, len(want), len(got)-right, c.resets[channel]))
			}
		}
		c.mu.Unlock()
	}
	return faults
}

func (r *rollback) await(copies []*localCopy, resets ...uint64) {
	r.t.Helper()
	cluster.Eventually(r.t, func() error { return r.faults(copies, resets) })
}

// readHistory copies each channel by a query.
func (r *rollback) readHistory(name string, peer *shardline.Peer) *localCopy {
	c := newCopy(name)
	for _, channel := range r.channels {
		for message, err := range peer.History(patient(r.t), shardline.Query{Channel: channel}).Messages() {
			must(err)
			c.add(channel, message.ID)
		}
	}
	return c
}

// openMesh returns enough peers of a shard that some are fed by relays.
func (r *rollback) openMesh(shard int) (peers []*shardline.Peer, copies []*localCopy) {
	for i := range 8 {
		peers, copies = append(peers, r.open(shard, cluster.Listen())), append(copies, newCopy(fmt.Sprintf("running peer %d of shard %d", i, shard)))
		r.subscribe(copies[i], peers[i])
	}
	cluster.Eventually(r.t, func() error {
		if !slices.ContainsFunc(peers, func(p *shardline.Peer) bool { return p.Status().Channels[0].Parent != "" }) {
			return fmt.Errorf("no peer of shard %d has a parent", shard)
		}
		return nil
	})
	return peers, copies
}

// The seats cannot tell these from a power cut, and go on in the same epoch.
func TestWhoeverHasSeenMessagesThatARollbackLostIsReset(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		hosts int
		// away keeps everyone else from hearing of the new messages until all are saved.
		away bool
	}{"three hosts": {3, false}, "two hosts": {2, false}, "three hosts, unwatched": {3, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testRollback(newRollback(t), c.hosts, c.away)
		})
	}
}

func testRollback(r *rollback, hosts int, away bool) {
	streamed, _ := r.stream("running stream", r.Peers[0])
	resumedStream, reader := r.stream("resumed stream", r.Peers[1])
	r.post("kept", func(string) int { return keptPosts })
	r.snapshot(hosts)
	homePeers, running := r.openMesh(0)
	farPeers, far := r.openMesh(1)
	running = append(append(running, far...), streamed)
	resumed := []*localCopy{newCopy("resumed in shard 0"), newCopy("resumed in shard 1"), resumedStream}
	stops := []func(){r.subscribe(resumed[0], homePeers[0]), r.subscribe(resumed[1], farPeers[0]), reader.Leave}
	for range 3 * (hosts - 2) {
		// The writer then knows of a later term than the snapshots will reach.
		leader := r.Leader(0)
		leader.Kill()
		leader.Start()
	}
	r.post("lost", func(string) int { return lostPosts })
	r.await(slices.Concat(running, resumed, []*localCopy{r.readHistory("history before", farPeers[0])}))
	for _, stop := range stops {
		stop()
	}

	lastLost := r.saved[r.channels[0]][keptPosts+lostPosts-1]
	for _, bridge := range r.Bridges {
		if bridge.Running() && (signsAt(bridge, "feed") || signsAt(bridge, "peer")) {
			r.t.Errorf("%s took a restart for a rollback", bridge.Name)
		}
	}
	fed, others := map[string]bool{}, slices.Concat(r.outsiders, r.Peers)
	for _, peer := range farPeers {
		fed[peer.Status().Bridge] = true
	}
	if r.offline.Store(away); away {
		eachNode(others, (*cluster.Node).Pause)
	}
	r.restore(hosts)
	r.post("new", func(kind string) int { return newPosts[kind] })
	if r.offline.Store(false); away {
		eachNode(others, (*cluster.Node).Resume)
	}
	for shard := range 2 {
		peer := r.open(shard, nil)
		r.subscribe(resumed[shard], peer)
		r.wantAlarm("peer", r.Node(peer.Status().Bridge))
	}
	reader.Resume(r.Peers[1])
	r.await(slices.Concat(running, resumed), keptPosts)
	if err := r.faults([]*localCopy{r.readHistory("history after", farPeers[0])}, nil); err != nil {
		r.t.Error(err)
	}
	r.checkReadsAfter(lastLost)
	r.post("later", func(string) int { return lostPosts + 1 })
	r.await(slices.Concat(running, resumed), keptPosts)
	for name := range fed {
		r.wantAlarm("feed", r.Node(name))
	}
}

// checkReadsAfter goes on in the first channel from the ID of a lost message.
func (r *rollback) checkReadsAfter(lost shardline.ID) {
	channel := r.channels[0]
	history, _ := cluster.History(r.t, r.Peers[0], url.Values{"channel": {channel}, "after": {lost.String()}})
	if want := r.saved[channel][keptPosts:]; !slices.EqualFunc(history, want, func(m httpapi.Message, id shardline.ID) bool { return m.ID == id }) {
		r.t.Errorf("history after a lost message has %+v, not %v", history, want)
	}
	request := cluster.Must(http.NewRequestWithContext(patient(r.t), http.MethodPost, r.Peers[0].API+"/v1/events",
		strings.NewReader(fmt.Sprintf(`{"channels":[{"channel":%q,"seen":"%v"}]}`, channel, lost))))
	request.Header.Set("Authorization", "Bearer "+r.Peers[0].Token)
	response, err := http.DefaultClient.Do(request)
	must(err)
	defer response.Body.Close()
	var events string
	for lines := bufio.NewScanner(response.Body); !strings.Contains(events, httpapi.EventCaughtUp) && lines.Scan(); {
		events += lines.Text() + "\n"
	}
	wantText(r.t, events, "event: reset", fmt.Sprintf(`"cursor":{"seq":%d,`, keptPosts), r.saved[channel][keptPosts].String())
}

func signsAt(bridge *cluster.Node, by string) bool {
	return regexp.MustCompile(`shardline_rollback_signs_total\{by="` + by + `",shard="0"\} [1-9]`).MatchString(cluster.Must(bridge.Get("/metrics")))
}

// wantAlarm checks that a bridge has told its operator of shard 0, on the word of a feed or a peer.
func (r *rollback) wantAlarm(by string, bridge *cluster.Node) {
	r.t.Helper()
	line := map[string]string{"feed": "has lost saved messages that it fed", "peer": "rolled back or the cursor is false"}[by]
	if !signsAt(bridge, by) || !strings.Contains(string(cluster.Must(os.ReadFile(bridge.Log))), line) {
		r.t.Errorf("%s has not counted and logged a sign from a %s", bridge.Name, by)
	}
}

func TestAQueryThatARollbackCutsShortDoesNotPassForWhole(t *testing.T) {
	t.Parallel()
	const posts = 60
	for _, descending := range []bool{false, true} {
		r := newRollback(t)
		channel := r.channels[0]
		r.post("kept", func(string) int { return keptPosts })
		r.snapshot(3)
		for range posts {
			cluster.Eventually(t, func() error {
				_, err := r.writer.Send(patient(t), channel, make([]byte, shardline.MaxPayloadBytes))
				return err
			})
		}
		var got int
		var ended error
		for _, ended = range r.open(0, nil).History(patient(t), shardline.Query{Channel: channel, Descending: descending}).Messages() {
			if got++; got == keptPosts+1 {
				r.restore(3)
			}
		}
		if !errors.Is(ended, shardline.ErrUnavailable) || !strings.Contains(ended.Error(), "restored during the read") {
			t.Errorf("descending %v: it ended after %d of %d messages, with %v", descending, got, keptPosts+posts, ended)
		}
		r.Stop()
	}
}

func TestAFalseCursorResetsOnlyItsHolder(t *testing.T) {
	t.Parallel()
	c, ledger := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 2}), cluster.NewLedger(t)
	reader := ledger.Subscribe(c.Peers[0], "talk")
	ledger.Post(c.Peers[1], "talk")
	liar := c.Open(c.Options("liar"))
	for seq := range uint64(20) {
		subscription := cluster.Must(liar.Subscribe(patient(t), map[string]shardline.Position{"talk": shardline.At(shardline.Cursor{Seq: 1 + seq, TimeMs: 1})}))
		for event, err := range subscription.Events(patient(t)) {
			if must(err); event.Kind == shardline.EventReset {
				break
			}
		}
		subscription.Close()
	}
	ledger.Post(c.Peers[1], "talk")
	ledger.Check(c.Peers...)
	for _, bridge := range c.Bridges {
		if lines := strings.Count(string(cluster.Must(os.ReadFile(bridge.Log))), "rolled back"); lines > 1 || signsAt(bridge, "feed") {
			t.Errorf("%s has believed it, or logged %d lines", bridge.Name, lines)
		}
	}
	if resets := reader.Notices(httpapi.EventReset); len(resets) > 0 {
		t.Errorf("another reader got %+v", resets)
	}
}

// Such an ID has another time than the message with its seq, as a lost one does.
func TestAnotherChannelsIDIsNotTakenForALostMessage(t *testing.T) {
	t.Parallel()
	c, ledger := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1}), cluster.NewLedger(t)
	ledger.Post(c.Peers[0], "talk")
	foreign := ledger.Post(c.Peers[0], "news").Ack.ID
	ledger.Post(c.Peers[0], "talk")
	wantNoReset := func(when string) {
		reader := cluster.NewReader(t, c.Peers[0], url.Values{"channel": {"talk"}, "after": {foreign.String()}})
		if awaitDeliveries(t, reader, 1); len(reader.Notices(httpapi.EventReset)) > 0 || reader.Deliveries()[0].Seq != 2 {
			t.Errorf("%s: got %+v and %+v", when, reader.Notices(httpapi.EventReset), reader.Deliveries())
		}
	}
	wantNoReset("in its own epoch")
	c.Operate("network", "force", "all", "--survivor", c.Leader(0).Name, "--yes")
	ledger.Post(c.Peers[0], "talk")
	wantNoReset("after a force")
}
