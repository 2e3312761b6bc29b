package bridge

import (
	"context"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/link"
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
	*Bridge
	link   *link.Link
	rights access.Rights
	// showing guards shownMap and shownBans, which are what it has.
	showing   sync.Mutex
	shownMap  string
	shownBans *wire.BanQuery
}

// serveBackup needs the right to tail, which reads every message too.
func (b *Bridge) serveBackup(l *link.Link, hello *wire.Hello, m *netmap.Map) {
	now, known := b.networkTime()
	if !known || !b.bans.inStep.Load() {
		l.Refuse(wire.Problemf(wire.Code_CODE_UNAVAILABLE, "the bridge is starting"))
		return
	}
	f := &backupLink{Bridge: b, link: l, shownBans: hello.Bans}
	f.rights, _ = b.rightsOf(l.Remote, hello.Grants, now, new(strangeGrants))
	if problem := f.checkRights(); problem != nil {
		l.Refuse(problem)
		return
	}
	l.Trust()
	l.SetQueueLimit(trunkQueueBytes)
	l.CountAgainst(b.backlogs)
	if m.Is(hello.MapVersion, hello.MapDigest) {
		f.shownMap = m.Signed
	}
	f.sendNews()
	if holders := m.Holders(); holders != nil {
		l.Send(holders)
	}
	ctx, cancel := context.WithCancel(b.hub.Context())
	defer cancel()
	go f.keepInformed(ctx)
	b.host.ServeFollower(l, f.rights.User, f.checkRights, f.sendNews)
}

func (f *backupLink) checkRights() *wire.Problem {
	return f.inForce(f.rights).CheckTail(f.guestClock().UnixMilli())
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
	if signed := f.heard.Load().Signed; signed != f.shownMap {
		f.link.Send(wire.SignedMap(signed))
		f.shownMap = signed
	}
	if f.shownBans.GetDigest() == f.bans.digest.Load() {
		return
	}
	f.hub.LockBehind()
	lacking := f.roster.Bans.Lacking(f.shownBans.GetBuckets())
	f.shownBans = &wire.BanQuery{Digest: f.roster.Bans.Digest(), Buckets: f.roster.Bans.Buckets()}
	f.hub.Unlock()
	for _, news := range banNews(lacking) {
		f.link.Send(news)
	}
}
