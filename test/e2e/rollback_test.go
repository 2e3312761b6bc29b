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
	"reflect"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/cli/httpapi"
	"github.com/shardline/shardline/internal/cli/localnet"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/test/e2e/cluster"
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
	// forgetful are the bridges outside the shard whose marks go back with it, so that the rollback passes for a power cut.
	forgetful []*cluster.Node
	channels  []string
	writer    *shardline.Peer
	snapshots string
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
	r.forgetful = r.outsiders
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
	if others := r.seats[hosts:]; len(others) > 0 {
		// One that ran for even a moment after the snapshots could rightly tell that the rest had gone back.
		eachNode(r.seats, (*cluster.Node).Pause)
		r.copyHosts(r.seats[:hosts])
		eachNode(others, (*cluster.Node).Kill)
		eachNode(r.seats[:hosts], (*cluster.Node).Resume)
		return
	}
	eachNode(r.seats, (*cluster.Node).Kill)
	r.copyHosts(r.seats[:hosts])
	eachNode(r.seats, (*cluster.Node).Launch)
	eachNode(r.seats, (*cluster.Node).AwaitReady)
}

func (r *rollback) copyHosts(hosts []*cluster.Node) {
	for _, bridge := range hosts {
		must(os.CopyFS(filepath.Join(r.snapshots, bridge.Name), os.DirFS(bridge.Dir)))
		for _, file := range r.hostFiles(bridge) {
			copyFile(filepath.Join(r.snapshots, filepath.Base(file)), file)
		}
	}
}

// addForgetfulBridges adds just enough to answer a cold start. Shard 1's bridges then keep their memory, and only miss that start.
func (r *rollback) addForgetfulBridges() {
	r.forgetful = nil
	for i := range r.outsiders {
		r.forgetful = append(r.forgetful, r.AddBridge(fmt.Sprint("forgetful-", i)))
	}
}

func (r *rollback) forgetMarks(bridge *cluster.Node) {
	must(os.RemoveAll(filepath.Join(bridge.Dir, marksFile)))
	must(os.RemoveAll(filepath.Join(r.Dir, "config", bridge.Name+".map."+marksFile)))
}

// restore has the shard go on from its snapshots, since no bridge that answers has a mark.
func (r *rollback) restore(hosts int) {
	eachNode(r.restoreUnseen(hosts), (*cluster.Node).Resume)
}

// restoreUnseen leaves the bridges that have a mark paused, and returns them.
func (r *rollback) restoreUnseen(hosts int) (paused []*cluster.Node) {
	paused = slices.DeleteFunc(slices.Clone(r.outsiders), func(n *cluster.Node) bool { return slices.Contains(r.forgetful, n) })
	eachNode(slices.Concat(r.seats[:hosts], r.forgetful), (*cluster.Node).Kill)
	eachNode(paused, (*cluster.Node).Pause)
	eachNode(r.forgetful, r.forgetMarks)
	r.putBack(hosts)
	eachNode(slices.Concat(r.forgetful, r.seats), (*cluster.Node).Launch)
	eachNode(r.seats, (*cluster.Node).AwaitReady)
	return paused
}

// putBack is for hosts that are down.
func (r *rollback) putBack(hosts int) {
	for _, bridge := range r.seats[:hosts] {
		r.forgetMarks(bridge)
		bridge.Wipe()
		must(os.CopyFS(bridge.Dir, os.DirFS(filepath.Join(r.snapshots, bridge.Name))))
		for _, file := range r.hostFiles(bridge) {
			copyFile(file, filepath.Join(r.snapshots, filepath.Base(file)))
		}
	}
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

// stream copies over the HTTP API, on top of what is held.
func (r *rollback) stream(name string, peer *cluster.Node, held map[string][]shardline.ID, after ...string) (*localCopy, *cluster.Reader) {
	c, reader := newCopy(name), cluster.NewReader(r.t, peer, url.Values{"channel": r.channels, "after": after})
	c.update = func() {
		for _, channel := range r.channels {
			c.ids[channel] = slices.Clone(held[channel])
		}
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

// Nobody who answers can tell these from a power cut, so the shard goes on in the same epoch.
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
	r.addForgetfulBridges()
	streamed, _ := r.stream("running stream", r.Peers[0], nil)
	resumedStream, reader := r.stream("resumed stream", r.Peers[1], nil)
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

	lastLost, held := r.saved[r.channels[0]][keptPosts+lostPosts-1], maps.Clone(r.saved)
	for _, bridge := range r.Bridges {
		if bridge.Running() && (signsAt(bridge, "feed") || signsAt(bridge, "mark") || signsAt(bridge, "peer")) {
			r.t.Errorf("%s took a restart for a rollback", bridge.Name)
		}
	}
	fed := map[string]bool{}
	for _, peer := range farPeers {
		fed[peer.Status().Bridge] = true
	}
	if r.offline.Store(away); away {
		eachNode(r.Peers, (*cluster.Node).Pause)
		r.restoreUnseen(hosts)
	} else {
		r.restore(hosts)
	}
	r.post("new", func(kind string) int { return newPosts[kind] })
	if r.offline.Store(false); away {
		eachNode(slices.Concat(r.outsiders, r.Peers), (*cluster.Node).Resume)
	}
	for shard := range 2 {
		peer := r.open(shard, nil)
		r.subscribe(resumed[shard], peer)
		r.wantAlarm("peer", r.Node(peer.Status().Bridge))
	}
	reader.Resume(r.Peers[1])
	r.await(running, keptPosts)
	r.await(resumed, 0)
	if err := r.faults([]*localCopy{r.readHistory("history after", farPeers[0])}, nil); err != nil {
		r.t.Error(err)
	}
	r.checkReadsAfter(lastLost)
	resumed = append(resumed, r.resumeByID(held)...)
	r.await(resumed, 0)
	r.post("later", func(string) int { return lostPosts + 1 })
	r.await(running, keptPosts)
	r.await(resumed, 0)
	for name := range fed {
		r.wantAlarm("feed", r.Node(name))
	}
}

// resumeByID starts copies that hold some messages, and know only their IDs.
func (r *rollback) resumeByID(held map[string][]shardline.ID) []*localCopy {
	own, shared, again := newCopy("after its own IDs"), newCopy("after one ID"), newCopy("from its first cursors")
	newest := held[r.channels[len(r.channels)-1]][keptPosts+lostPosts-1]
	for channel, ids := range held {
		own.ids[channel], own.cursors[channel] = slices.Clone(ids), shardline.AfterID(ids[len(ids)-1])
		shared.ids[channel], shared.cursors[channel] = slices.Clone(ids), shardline.AfterID(newest)
	}
	// This one is cut off before it has read its resets.
	unread := cluster.Must(r.writer.Subscribe(patient(r.t), shared.cursors))
	for channel, cursor := range unread.Cursors() {
		again.ids[channel], again.cursors[channel] = slices.Clone(held[channel]), shardline.At(cursor)
	}
	unread.Close()
	for _, c := range []*localCopy{own, shared, again} {
		r.subscribe(c, r.open(1, nil))
	}
	streamed, _ := r.stream("stream after one ID", r.Peers[0], held, newest.String())
	return []*localCopy{own, shared, again, streamed}
}

// checkReadsAfter goes on in the first channel from the ID of a lost message.
func (r *rollback) checkReadsAfter(lost shardline.ID) {
	channel := r.channels[0]
	for id, want := range map[shardline.ID]*shardline.Cursor{lost: {}, r.saved[channel][keptPosts-1]: nil} {
		fresh := r.saved[channel]
		if want == nil {
			fresh = fresh[keptPosts:]
		}
		lines, end := cluster.History(r.t, r.Peers[0], url.Values{"channel": {channel}, "after": {id.String()}})
		if !slices.EqualFunc(lines, fresh, func(m httpapi.Message, id shardline.ID) bool { return m.ID == id }) || !reflect.DeepEqual(end.Reset, want) {
			r.t.Errorf("history after %v has %+v and the reset %v, not %v and %v", id, lines, end.Reset, fresh, want)
		}
		history := r.writer.History(patient(r.t), shardline.Query{Channel: channel, After: id})
		for _, err := range history.Messages() {
			must(err)
		}
		if got := history.End().Reset; !reflect.DeepEqual(got, want) {
			r.t.Errorf("a Go history after %v has the reset %v, not %v", id, got, want)
		}
	}
	printed := cluster.Try(r.t, "", "history", channel, "--peer", r.Peers[0].Dir, "--after", lost.String())
	wantText(r.t, printed.Stderr, "reset to #0")
	partial := shardline.At(shardline.Cursor{Seq: lost.Seq(), Epoch: lost.Epoch()})
	if _, err := r.writer.Subscribe(patient(r.t), map[string]shardline.Position{channel: partial}); !errors.Is(err, shardline.ErrInvalid) || !strings.Contains(err.Error(), "time_ms") {
		r.t.Errorf("a cursor without its time: got %v", err)
	}
	response := r.request(http.MethodPost, "/v1/events", fmt.Sprintf(`{"channels":[{"channel":%q,"seen":"%v"}]}`, channel, lost))
	defer response.Body.Close()
	var events string
	for lines := bufio.NewScanner(response.Body); !strings.Contains(events, httpapi.EventCaughtUp) && lines.Scan(); {
		events += lines.Text() + "\n"
	}
	wantText(r.t, events, "event: reset", `"cursor":{"seq":0,`, r.saved[channel][0].String())
}

func (r *rollback) request(method, path, body string) *http.Response {
	request := cluster.Must(http.NewRequestWithContext(patient(r.t), method, r.Peers[0].API+path, strings.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+r.Peers[0].Token)
	response, err := http.DefaultClient.Do(request)
	must(err)
	return response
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

func TestALongAnswerAfterARollbackHasItsResetInAHeader(t *testing.T) {
	t.Parallel()
	r := newRollback(t)
	channel := r.channels[0]
	r.post("kept", func(string) int { return keptPosts })
	r.snapshot(3)
	r.post("lost", func(string) int { return 1 })
	lost := r.saved[channel][keptPosts]
	r.restore(3)
	cluster.Eventually(t, func() error {
		_, err := r.writer.Send(patient(t), channel, make([]byte, shardline.MaxPayloadBytes))
		return err
	})
	response := r.request(http.MethodGet, fmt.Sprintf("/v1/messages?channel=%s&after=%v", channel, lost), "")
	defer response.Body.Close()
	if got := response.Header.Get("Shardline-Reset"); got != "0" {
		t.Errorf("%s, with a reset to %q", response.Status, got)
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

// While one shard's seats are all down another goes on, so the other's IDs lie in the first one's gap.
func TestNoIDIsTakenForALostOneAfterElectionsAndAPowerCut(t *testing.T) {
	t.Parallel()
	r := newRollback(t)
	elsewhere, options := localnet.ChannelIn(r.Map(), 1, "elsewhere"), r.Options("other")
	options.Shard = new(1)
	other := r.Open(options)
	var ids []shardline.ID
	for i, victims := range [][]*cluster.Node{{r.Leader(0)}, r.seats} {
		r.post(fmt.Sprint("before", i), func(string) int { return 1 })
		eachNode(victims, (*cluster.Node).Kill)
		ids = append(ids, cluster.Must(other.Send(patient(t), elsewhere, nil)).ID, chain.FirstIDAt(time.Now()))
		eachNode(victims, (*cluster.Node).Launch)
		eachNode(victims, (*cluster.Node).AwaitReady)
	}
	r.post("after", func(string) int { return 1 })
	for _, id := range slices.Concat(ids, slices.Concat(slices.Collect(maps.Values(r.saved))...)) {
		for _, channel := range r.channels {
			if _, end := cluster.History(t, r.Peers[0], url.Values{"channel": {channel}, "after": {id.String()}}); end.Reset != nil {
				t.Errorf("%s after %v: reset to %+v", channel, id, end.Reset)
			}
		}
	}
}

// A home does not renew a committed time that is under a second old, so its answer does not by itself
// refute lost messages that a live window still holds. The test runs alone, so that they are back that soon.
func TestARollbackOfUnderASecondGivesNoNewReaderALostMessage(t *testing.T) {
	r := newRollback(t)
	peers, running := r.openMesh(1)
	r.post("kept", func(string) int { return keptPosts })
	began := time.Now()
	eachNode(r.seats, (*cluster.Node).Pause)
	r.copyHosts(r.seats)
	eachNode(r.seats, (*cluster.Node).Resume)
	r.post("lost", func(string) int { return lostPosts })
	r.await(running)
	held := maps.Clone(r.saved)
	r.restore(3)
	cluster.Eventually(t, func() error { _, err := peers[0].Heads(patient(t), r.channels); return err })
	t.Logf("the shard answered %v after its snapshots", time.Since(began))
	var newcomers []*localCopy
	for i, peer := range peers {
		newcomers = append(newcomers, newCopy(fmt.Sprint("new subscription on peer ", i)))
		r.subscribe(newcomers[i], peer)
	}
	resumed := r.resumeByID(held)
	r.await(running, keptPosts)
	r.await(resumed, 0)
	r.post("new", func(kind string) int { return newPosts[kind] })
	r.await(running, keptPosts)
	r.await(resumed, 0)
	r.await(newcomers)
}
