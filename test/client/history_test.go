package client_test

import (
	"context"
	"errors"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/rig/testnet"
)

func seqs(t *testing.T, history *shardline.History) (got []uint64) {
	t.Helper()
	for message, err := range history.Messages() {
		got = append(got, must(message, err)(t).Seq)
	}
	return got
}

func span(first, last uint64) (want []uint64) {
	for seq := min(first, last); seq <= max(first, last); seq++ {
		want = append(want, seq)
	}
	if first > last {
		slices.Reverse(want)
	}
	return want
}

func TestHistoryRanges(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Config{Shards: 4, Bridges: 4})
	acks := postMany(t, network.Peer(t), "club", 1, 700)
	id := func(seq int) shardline.ID { return acks[seq-1].ID }
	for name, test := range map[string]struct {
		query shardline.Query
		want  []uint64
		more  bool
	}{
		"all":           {shardline.Query{}, span(1, 700), false},
		"all backwards": {shardline.Query{Descending: true}, span(700, 1), false},
		"between IDs":   {shardline.Query{After: id(128), Before: id(257)}, span(129, 256), false},
		"between times": {shardline.Query{Since: id(100).Time(), Until: id(300).Time()}, span(100, 299), false},
		"tighter bound": {shardline.Query{After: id(5), Since: id(9).Time(), Before: id(20), Until: id(30).Time()}, span(9, 19), false},
		"oldest":        {shardline.Query{Limit: 3}, span(1, 3), true},
		"a page back":   {shardline.Query{Before: id(400), Limit: 200, Descending: true}, span(399, 200), true},
		"exact limit":   {shardline.Query{After: id(690), Limit: 10}, span(691, 700), false},
		"before 1970":   {shardline.Query{Until: time.Unix(-5, 0)}, nil, false},
		"crossed":       {shardline.Query{After: id(9), Before: id(3)}, nil, false},
	} {
		for shard := range 4 {
			test.query.Channel = "club"
			history := network.Peer(t, inShard(shard)).History(t.Context(), test.query)
			if got := seqs(t, history); !slices.Equal(got, test.want) || history.End().More != test.more {
				t.Errorf("%s from shard %d: got %v, %+v", name, shard, got, history.End())
			}
		}
	}
	heads := must(network.Peer(t).Heads(t.Context(), []string{"empty", "club"}))(t)
	if want := []shardline.Head{{Channel: "empty"}, {Channel: "club", Seq: 700, ID: id(700), Posts: 700}}; !slices.Equal(heads, want) {
		t.Errorf("heads are %+v", heads)
	}
}

func TestHistoryOfLargePayloadsOutlivesItsBridge(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3, Limits: unlimited})
	peer := network.Peer(t)
	for range 140 {
		must(peer.Send(t.Context(), "photos", make([]byte, 100<<10)))(t)
	}
	for _, descending := range []bool{false, true} {
		var got []uint64
		for message, err := range peer.History(t.Context(), shardline.Query{Channel: "photos", Descending: descending}).Messages() {
			if got = append(got, must(message, err)(t).Seq); len(got) == 20 {
				serving := network.Map.Named(peer.Status().Bridge)
				network.Restart(t, slices.Index(network.Map.Bridges, *serving))
			}
		}
		if descending {
			slices.Reverse(got)
		}
		if !slices.Equal(got, span(1, 140)) {
			t.Fatalf("descending %v: got %v", descending, got)
		}
		network.AwaitReady(t)
	}
}

func TestACancelledHistoryStopsThoughPagesKeepComing(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3})
	const count = 1000
	peer := network.Peer(t)
	postMany(t, peer, "club", 1, count)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	got, last := 0, error(nil)
	for _, last = range peer.History(ctx, shardline.Query{Channel: "club"}).Messages() {
		if got++; got == 1 {
			// The pause lets the other pages arrive.
			time.Sleep(time.Second)
			cancel()
		}
	}
	if !errors.Is(last, context.Canceled) || got > count/2 {
		t.Errorf("%d of %d came after a cancel at the first, and then error %v", got, count, last)
	}
}

// narrowConn takes a few megabytes a second, and counts the times that the other end hangs up.
type narrowConn struct {
	net.Conn
	lost *atomic.Int64
}

func (c narrowConn) Read(p []byte) (int, error) {
	count, err := c.Conn.Read(p)
	if err != nil && !errors.Is(err, net.ErrClosed) {
		c.lost.Add(1)
	}
	time.Sleep(time.Duration(count) * 100 * time.Nanosecond)
	return count, err
}

func TestAPeersManyReadsDoNotOverflowItsLink(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3, Limits: unlimited})
	const readers, count = 24, 15
	var lost atomic.Int64
	peer := network.Peer(t, func(o *shardline.Options) {
		o.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			return narrowConn{conn, &lost}, err
		}
	})
	for range count {
		must(peer.Send(t.Context(), "photos", make([]byte, 127<<10)))(t)
	}
	before := lost.Load()
	var reading sync.WaitGroup
	for range readers {
		reading.Go(func() {
			for _, err := range peer.History(testnet.Context(t), shardline.Query{Channel: "photos"}).Messages() {
				if err != nil {
					t.Error(err)
				}
			}
		})
	}
	if reading.Wait(); lost.Load() > before {
		t.Errorf("bridges hung up %d times on a peer that was reading", lost.Load()-before)
	}
}

func TestSlowReadersLeaveRoomForAnotherRead(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3, Limits: unlimited})
	peer := network.Peer(t)
	for range 60 {
		must(peer.Send(t.Context(), "photos", make([]byte, shardline.MaxPayloadBytes)))(t)
	}
	const readers = wire.MaxReads * 3 / 4
	begun := make(chan struct{}, readers)
	for range readers {
		go func() {
			for m, err := range peer.History(t.Context(), shardline.Query{Channel: "photos"}).Messages() {
				if err == nil && m.Seq == 1 {
					begun <- struct{}{}
				}
				time.Sleep(500 * time.Millisecond)
			}
		}()
	}
	for range readers {
		<-begun
	}
	must(peer.Heads(t.Context(), []string{"photos"}))(t)
}

func TestADescendingHistoryReportsAsExpiredOnlyWhatItLacks(t *testing.T) {
	t.Parallel()
	const count, keep = 48, 6 * time.Second
	network := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3, Limits: func(l *netmap.Limits) { l.RetentionSeconds = int64(keep.Seconds()) }})
	peer := network.Peer(t)
	for range count {
		must(peer.Send(t.Context(), "club", make([]byte, shardline.MaxPayloadBytes)))(t)
	}
	history, oldest := peer.History(t.Context(), shardline.Query{Channel: "club", Descending: true}), uint64(0)
	for message, err := range history.Messages() {
		if oldest = must(message, err)(t).Seq; oldest < count {
			continue
		}
		// The pause also outlasts the read's place, so that it has to ask again.
		time.Sleep(keep)
		testnet.Eventually(t, "retention to remove every message", func() bool {
			for _, err := range peer.History(t.Context(), shardline.Query{Channel: "club", Limit: 1}).Messages() {
				if err != nil {
					t.Fatal(err)
				}
				return false
			}
			return true
		})
	}
	if expired := history.End().ExpiredThrough; expired == 0 || expired+1 != oldest {
		t.Errorf("the answer goes back to #%d, and says that up to #%d has expired", oldest, expired)
	}
}

func TestAHistoryThatRetentionOvertakesBeforeItsFirstMessageBeginsAgain(t *testing.T) {
	const roundTrip = 100 * time.Millisecond
	config := testnet.Config{Shards: 4, Bridges: 4, RoundTrip: roundTrip, Limits: func(l *netmap.Limits) { l.RetentionSeconds = 8 }}
	// The cut falls, in one of these, between the range and its first page.
	for cut := roundTrip / 2; cut < 4*roundTrip; cut += roundTrip / 2 {
		t.Run(cut.String(), func(t *testing.T) {
			t.Parallel()
			testnet.OnVirtualTime(t, config, func(t *testing.T, network *testnet.Network) {
				home := network.Map.Home("club")
				var reader *shardline.Peer
				for shard := 0; reader == nil || network.Map.HasSeat(reader.Status().Bridge, home); shard++ {
					reader = network.Peer(t, inShard(shard%4), func(o *shardline.Options) { o.Dial = network.Cables.Dial("reader") })
				}
				writer := network.Peer(t)
				post(t, writer, "club", 1, 3)
				time.Sleep(time.Second)
				time.AfterFunc(cut, func() { network.Cables.Cut(func(_, to string) bool { return to == "reader" }) })
				time.AfterFunc(6*time.Second, func() { writer.SendAsync("club", nil) })
				time.AfterFunc(10*time.Second, network.Cables.Heal)
				history := reader.History(t.Context(), shardline.Query{Channel: "club", Limit: 1})
				if got := seqs(t, history); len(got) != 1 || got[0] != history.End().ExpiredThrough+1 {
					t.Errorf("cut at %v: got %v and %+v", cut, got, history.End())
				}
			})
		})
	}
}

func TestAStalledDownloadKeepsLittleAndStillEndsWhole(t *testing.T) {
	const photos, stallAt, readers = 200, 130, 8
	config := testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 20 * time.Millisecond}
	testnet.OnVirtualTime(t, config, func(t *testing.T, network *testnet.Network) {
		peer := network.Peer(t)
		for range photos {
			must(peer.Send(t.Context(), "club", make([]byte, shardline.MaxPayloadBytes)))(t)
			time.Sleep(200 * time.Millisecond)
		}
		heapAfterAMinute := func() int64 {
			var memory runtime.MemStats
			time.Sleep(time.Minute)
			runtime.GC()
			runtime.GC()
			runtime.ReadMemStats(&memory)
			return int64(memory.HeapAlloc)
		}
		read := func(stall func()) {
			var seq uint64
			for message, err := range peer.History(t.Context(), shardline.Query{Channel: "club"}).Messages() {
				if seq++; err != nil || message.Seq != seq {
					t.Errorf("got message %d for %d: %v", message.Seq, seq, err)
					return
				} else if seq == stallAt {
					stall()
				}
			}
			if seq != photos {
				t.Errorf("the download ended at message %d", seq)
			}
		}
		// The first read fills the bridge's caches.
		read(func() {})
		var downloads sync.WaitGroup
		before, resume := heapAfterAMinute(), make(chan struct{})
		for range readers {
			downloads.Go(func() { read(func() { <-resume }) })
		}
		if each := (heapAfterAMinute() - before) / readers; each > 3<<20 {
			t.Errorf("each stalled download holds %d bytes", each)
		}
		close(resume)
		downloads.Wait()
	})
}

func TestAHistoryThatRetentionOvertakesMarksTheGapAndGoesOn(t *testing.T) {
	t.Parallel()
	const old, count, keep = 40, 48, time.Minute
	config := testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 20 * time.Millisecond, Limits: func(l *netmap.Limits) { l.RetentionSeconds = int64(keep.Seconds()) }}
	for pause, gone := range map[time.Duration]uint64{keep * 3 / 4: old, 2 * keep: count} {
		testnet.OnVirtualTime(t, config, func(t *testing.T, network *testnet.Network) {
			peer := network.Peer(t)
			for seq := 1; seq <= count; seq++ {
				if must(peer.Send(t.Context(), "club", make([]byte, shardline.MaxPayloadBytes)))(t); seq == old {
					time.Sleep(keep * 3 / 4)
				}
			}
			history, at, gaps := peer.History(t.Context(), shardline.Query{Channel: "club"}), uint64(0), 0
			for message, err := range history.Messages() {
				if gap, ok := errors.AsType[*shardline.ExpiredError](err); ok && gap.Through == gone && at < gone {
					at, gaps = gone, gaps+1
				} else if at++; must(message, err)(t).Seq != at {
					t.Fatalf("got #%d for #%d", message.Seq, at)
				} else if at == 1 {
					post(t, peer, "club", count+1, count+1)
					time.Sleep(pause)
				}
			}
			if at != count || gaps != 1 || history.End().ExpiredThrough != gone {
				t.Errorf("after a pause of %v it ended at #%d, with %d gaps and %+v", pause, at, gaps, history.End())
			}
		})
	}
}
