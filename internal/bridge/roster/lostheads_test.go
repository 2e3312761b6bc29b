package roster

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/bridge/feed"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

type muteFeed struct{ feed.Effects }

func (muteFeed) Tell(string, wire.Message) {}
func (muteFeed) Ask(string, wire.Message)  {}
func (muteFeed) Peers() int                { return 0 }

// watchedHome is a bridge's feed of one channel, whose home the test plays.
type watchedHome struct{ *feed.Reader }

func watchAt(interest *wire.Interest) (watchedHome, *watch) {
	m := &netmap.Map{Limits: netmap.DefaultLimits(), Shards: []netmap.Shard{{Seats: [netmap.Seats]string{"a", "b", "c"}}}}
	home := watchedHome{feed.NewReader("far", m, muteFeed{})}
	home.Fresh(time.Second, "a", &wire.Fresh{Echo: uint64(time.Second), Checked: int64(time.Second)})
	interest.Channel = "club"
	ws := watches{surroundings: &surroundings{Config: Config{Feeds: home.Reader}}}
	return home, new(ws.begin(time.Second, interest))
}

func (h watchedHome) tell(w *watch, stamp chain.Stamp, gaps ...uint64) *wire.Watched {
	id, news := chain.NewID(stamp, 0, 0, uint64(stamp/100)), new(wire.Watched)
	h.Summaries(time.Second, "a", &wire.Summaries{Gaps: gaps})
	w.channel.ID = id
	w.appendTo(news, 0, w.channel.Summary)
	return news
}

func TestAHeadIsInDoubtIfTheHomesGapsAreNotThoseThatItKnew(t *testing.T) {
	for name, c := range map[string]struct {
		gaps []uint64
		lost bool
	}{
		"the same gaps":                      {[]uint64{0, 50, 90, 100}, false},
		"a later election":                   {[]uint64{0, 50, 90, 100, 600, 700}, false},
		"clocks that went back":              {[]uint64{0, 50, 90, 100, 200, 300}, true},
		"that, and a later election":         {[]uint64{0, 50, 90, 100, 200, 300, 600, 700}, true},
		"clocks from before the head's term": {[]uint64{0, 50, 60, 70}, true},
	} {
		home, w := watchAt(&wire.Interest{})
		first := home.tell(w, 500, 0, 50, 90, 100)
		next, moved := watchAt(&wire.Interest{Has: new(uint64(500)), GapEnd: first.GapEnds[0]})
		for link, news := range []*wire.Watched{home.tell(w, 900, c.gaps...), next.tell(moved, 900, c.gaps...)} {
			if lost := len(news.Lost) > 0 && len(news.PastGap) > 0; lost != c.lost {
				t.Errorf("after %s, link %d has %v", name, link, news)
			}
		}
	}
}

func TestAHeadThatWasOnItsWayWhenThePeerAskedAgainIsInDoubt(t *testing.T) {
	for name, c := range map[string]struct {
		sent  chain.Stamp
		again *wire.Interest
		lost  bool
	}{
		"for a second watch": {600, &wire.Interest{Channel: "club", Had: 500}, true},
		"for a preview":      {600, &wire.Interest{Channel: "club", Has: new(uint64(500))}, true},
		// The lender has told it a lost head, and it has ignored one of the new history.
		"after a loan":        {850, &wire.Interest{Channel: "club", Has: new(uint64(600))}, true},
		"for another channel": {600, &wire.Interest{Channel: "other", Had: 500}, false},
	} {
		home, w := watchAt(&wire.Interest{})
		home.tell(w, 500)
		home.tell(w, c.sent)
		rights, _ := access.Rights{}.With(grant(c.again.Channel, 1000), 0)
		peer := &member{primary: true, Arrival: Arrival{Rights: rights}, watchlist: watchlist{byNumber: []watch{*w}}}
		ws := watches{surroundings: &surroundings{Config: Config{Feeds: home.Reader}}}
		// The peer waits for an answer already, so the test gives the next one.
		ws.unanswered.Put(peer, peer)
		ws.change(time.Second, peer, &wire.Watch{Interests: []*wire.Interest{c.again}})
		if news := home.tell(&peer.watchlist.byNumber[0], 900, 550, 800); len(news.Lost) > 0 != c.lost {
			t.Errorf("%s: the peer gets %v", name, news)
		}
	}
}
