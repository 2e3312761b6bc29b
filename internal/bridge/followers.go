package bridge

import (
	"context"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/bridge/serving"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/link/hub"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// MapFileName is where a data folder, and so a backup, has its map.
const MapFileName = mapsNote

// followerPoll is how often a following backup's grant is checked again, and it is sent the news.
const followerPoll = 250 * time.Millisecond

// backupLink is a following backup's link to this bridge. Beside its shard it gets the map and the revocations.
type backupLink struct {
	bridge *Bridge
	link   *link.Link
	rights access.Rights
	// showing guards shownMap and shownBans, which are what it has.
	showing   sync.Mutex
	shownMap  string
	shownBans *wire.BanQuery
}

// serveBackup needs the right to tail, which reads every message too.
func (b *Bridge) serveBackup(l *link.Link, hello *wire.Hello, m *netmap.Map) {
	now, known := b.server.NetworkTime()
	if !known || !b.server.Bans.InStep() {
		l.Refuse(wire.Problemf(wire.Code_CODE_UNAVAILABLE, "the bridge is starting"))
		return
	}
	f := &backupLink{bridge: b, link: l, shownBans: hello.Bans}
	f.rights = b.server.GuestRights(l.Remote, hello.Grants, now)
	if problem := f.checkRights(); problem != nil {
		l.Refuse(problem)
		return
	}
	l.Trust()
	l.SetQueueLimit(serving.TrunkQueueBytes)
	l.CountAgainst(b.server.Backlogs)
	if m.Is(hello.MapVersion, hello.MapDigest) {
		f.shownMap = m.Signed
	}
	f.sendNews()
	if holders := m.Holders(); holders != nil {
		l.Send(holders)
	}
	ctx, cancel := context.WithCancel(b.server.Hub.Context())
	defer cancel()
	go f.keepInformed(ctx)
	b.host.ServeFollower(l, f.rights.User, f.checkRights, f.sendNews)
}

func (f *backupLink) checkRights() *wire.Problem {
	return f.bridge.server.Judge(f.bridge.server.GuestClock(), f.bridge.server.InForce(f.rights).CheckTail)
}

func (f *backupLink) keepInformed(ctx context.Context) {
	for ticks := time.Tick(followerPoll); ; f.sendNews() {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		if problem := f.checkRights(); problem != nil {
			f.link.Goodbye(problem)
			return
		}
	}
}

func (f *backupLink) sendNews() {
	f.showing.Lock()
	defer f.showing.Unlock()
	if signed := f.bridge.server.Maps.Heard().Signed; signed != f.shownMap {
		f.link.Send(wire.SignedMap(signed))
		f.shownMap = signed
	}
	if f.shownBans.GetDigest() == f.bridge.server.Bans.Digest() {
		return
	}
	var lacking []*wire.Ban
	f.bridge.server.Hub.Do(hub.Live, func(time.Duration) {
		lacking = f.bridge.server.Roster.Bans.Lacking(f.shownBans.GetBuckets())
		f.shownBans = &wire.BanQuery{Digest: f.bridge.server.Roster.Bans.Digest(), Buckets: f.bridge.server.Roster.Bans.Buckets()}
	})
	for _, news := range serving.BanNews(lacking) {
		f.link.Send(news)
	}
}
