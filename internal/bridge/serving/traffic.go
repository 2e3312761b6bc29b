package serving

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/link/hub"
)

// Traffic is the part of a status that bridges and gateways have in common.
type Traffic struct {
	// Feeds has an entry for every shard of the network.
	Feeds []FeedStatus `json:"feeds"`
	// Links counts the peers' links, standbys included, and CatchUps the large reads in progress.
	Links    int      `json:"links"`
	CatchUps int      `json:"catch_ups"`
	Counters Counters `json:"counters"`
}

// FeedStatus is the bridge's feed from one home.
type FeedStatus struct {
	Shard  uint32 `json:"shard"`
	Source string `json:"source"`
	Leader string `json:"leader"`
	// LagMs is the time since the bridge last provably had all that the home had saved.
	LagMs int64 `json:"lag_ms"`
	Stale bool  `json:"stale"`
}

// Counters count since the bridge started.
type Counters struct {
	// Saved and Refused count the answers to attempts that this bridge's peers made.
	Saved   uint64 `json:"saved"`
	Refused uint64 `json:"refused"`
	// Problems counts every answer but saved, by code.
	Problems map[string]uint64 `json:"problems"`
	// FeedMoves counts the feeds that left a late seat, FeedAlarms the times that all a home's seats were
	// probed, and Questions the requests that carried reads to homes.
	FeedMoves  uint64 `json:"feed_moves"`
	FeedAlarms uint64 `json:"feed_alarms"`
	Questions  uint64 `json:"questions"`
	// LoadBytes is what all channels' messages have cost the mean peer, with an allowance for packets.
	// PressedMs is the time for which that has held channels near their usual rates.
	LoadBytes uint64 `json:"load_bytes"`
	PressedMs uint64 `json:"pressed_ms"`
	// The rest count payloads, apart from PagesFetched.
	FeedReceived   uint64 `json:"feed_received"`
	FeedDuplicates uint64 `json:"feed_duplicates"`
	Pushed         uint64 `json:"pushed"`
	Pulled         uint64 `json:"pulled"`
	PagesFetched   uint64 `json:"pages_fetched"`
}

// Traffic takes the lock.
func (srv *Server) Traffic() Traffic {
	t := hub.Get(srv.Hub, hub.Live, srv.coresTraffic)
	t.CatchUps, t.Counters.PagesFetched = srv.History.Load()
	return t
}

func (srv *Server) coresTraffic(now time.Duration) (t Traffic) {
	stale := srv.Feeds.Stale(now)
	for shard := range uint32(len(srv.Maps.Current().Shards)) {
		t.Feeds = append(t.Feeds, FeedStatus{
			Shard: shard, Source: srv.Feeds.Source(shard), Leader: srv.Feeds.Leader(shard),
			LagMs: srv.Feeds.Lag(now, shard).Milliseconds(), Stale: slices.Contains(stale, shard),
		})
	}
	c, feeds := &t.Counters, srv.Feeds.Counters
	t.Links = srv.Roster.Links()
	c.Saved, c.Refused, c.Problems = srv.SendCounts()
	c.FeedReceived, c.FeedDuplicates = feeds.Received, feeds.Duplicates
	c.FeedMoves, c.FeedAlarms, c.Questions = feeds.Moves, feeds.Alarms, feeds.Questions
	c.LoadBytes, c.PressedMs = feeds.LoadBytes, feeds.PressedMs
	c.Pushed, c.Pulled = srv.Roster.Counters.Pushed, srv.Roster.Counters.Pulled
	return t
}

// Handshakes counts the connections that the server has let in for one.
func (srv *Server) Handshakes() (handshakes uint64) {
	for _, admitted := range srv.Door.Counts().Admitted {
		handshakes += admitted
	}
	return handshakes
}

// Shortages returns the time for which work has waited, by what the machine was short of.
func (srv *Server) Shortages() map[string]time.Duration {
	shortages := srv.Scheduler.Shortages()
	return map[string]time.Duration{"packets": shortages.Packets, "processor": shortages.Processor}
}
