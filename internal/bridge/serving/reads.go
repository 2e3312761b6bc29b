package serving

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/bridge/crowd"
	"github.com/shardline/shardline/internal/bridge/history"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/link/hub"
	"github.com/shardline/shardline/internal/link/schedule"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// maxRunning bounds a link's reads together with those that are cancelled and have yet to stop.
const maxRunning = 2 * wire.MaxReads

// assuredReads is how many a link may have on a bridge that is full of reads, so that slow readers keep nobody out.
const assuredReads = 2

// readTurn is how long a read keeps its place there while the link has others waiting.
const readTurn = time.Second

var errNoReadRoom = wire.Problemf(wire.Code_CODE_OVERLOADED, "the bridge has no memory left for more reads").WithRetry(time.Second)

// readRoom bounds the reads of all links together, since each takes memory while it waits.
type readRoom struct {
	most int
	// histories are those of the running that read history. The others may be held for ever, and so cannot take turns.
	running, histories atomic.Int32
}

// admits reports whether a link that has so many reads may begin another.
func (r *readRoom) admits(ofLink int) bool {
	return ofLink < assuredReads || int(r.running.Load()) < r.most
}

// admitsHistory is for reads that can take turns. With thousands of links, their second ones alone would take more than the room.
func (r *readRoom) admitsHistory(ofLink int) bool {
	return ofLink == 0 || r.admits(ofLink) && int(r.histories.Load()) < 2*r.most
}

// checksPerTurn keeps a read of many channels from holding the bridge's lock for long.
const checksPerTurn = 32

type reading struct {
	credit *history.Credit
	cancel context.CancelFunc
	began  time.Time
}

// reader is a link as history sees it.
type reader struct {
	*link.Link
	session *session
}

var pageClasses = [...]schedule.Class{crowd.Live: schedule.Due, crowd.Small: schedule.CatchUp, crowd.Large: schedule.History}

func (r reader) AwaitRoom(ctx context.Context, priority crowd.Priority, bytes int) error {
	return r.session.server.Scheduler.AwaitPages(ctx, pageClasses[priority], bytes)
}

func (r reader) Send(messages ...wire.Message) {
	r.session.reply(messages...)
	r.session.answer.wrote(messages)
}

// takeRead refuses one with two questions. A read keeps its whole frame, and nothing would bound the size of the other.
func (s *session) takeRead(id wire.LinkID, read *wire.Read) {
	var problem *wire.Problem
	switch {
	case read.State != nil && read.Presence != nil, (read.State != nil || read.Presence != nil) && len(read.Queries) > 0:
		problem = wire.Problemf(wire.Code_CODE_INVALID, "a read asks for only one of history, state and presence")
	case read.State != nil:
		s.startStateRead(id, read)
	case read.Presence != nil:
		s.startPresence(id, read)
	default:
		if problem = s.payForReads(len(read.Queries)); problem == nil {
			s.startRead(id, read)
		}
	}
	if problem != nil {
		s.reply(&wire.ReadEnd{Id: read.Id, Problem: problem})
	}
}

func (s *session) startRead(id wire.LinkID, read *wire.Read) {
	ctx, cancel := context.WithCancel(s.ctx)
	r := reading{history.NewCredit(read.Window), cancel, time.Now()}
	if problem := s.addRead(read, r); problem != nil {
		cancel()
		s.reply(&wire.ReadEnd{Id: read.Id, Problem: problem})
		return
	}
	request := history.Request{Read: read, User: s.user, To: reader{s.link, s}, Share: s.share, Credit: r.credit}
	request.Allowed = func(channels ...string) []*wire.Problem { return s.checkChannels(id, channels) }
	request.Over = func() { s.endRead(read.Id) }
	s.running.Add(1)
	s.server.readRoom.running.Add(1)
	s.server.readRoom.histories.Add(1)
	joined := s.joins.passed()
	go func() {
		defer s.running.Add(-1)
		defer s.server.readRoom.running.Add(-1)
		defer s.server.readRoom.histories.Add(-1)
		// A subscription is ready once its read is answered, so that must not pass its join.
		if joined != nil {
			select {
			case <-joined:
			case <-ctx.Done():
			}
		}
		s.server.History.Serve(ctx, request)
	}()
}

func (s *session) checkChannels(id wire.LinkID, channels []string) []*wire.Problem {
	problems := make([]*wire.Problem, len(channels))
	var doubtful []int
	for i, channel := range channels {
		if err := chain.CheckChannel(channel); err != nil {
			problems[i] = wire.Problemf(wire.Code_CODE_INVALID, "%v", err)
		} else if !s.plainlyMay(func(rights *access.Rights, networkMs int64) *wire.Problem {
			return rights.CheckRead(channel, networkMs)
		}) {
			doubtful = append(doubtful, i)
		}
	}
	for part := range slices.Chunk(doubtful, checksPerTurn) {
		s.server.Hub.Do(hub.Behind, func(now time.Duration) {
			for _, i := range part {
				problems[i] = s.checkReadLocked(now, id, channels[i])
			}
		})
	}
	return problems
}

func (s *session) checkReadLocked(now time.Duration, id wire.LinkID, channel string) *wire.Problem {
	rights, attached := s.server.Roster.Rights(now, id)
	if !attached {
		return wire.Problemf(wire.Code_CODE_UNAVAILABLE, "the link is closing")
	}
	problem := rights.CheckRead(channel, s.server.Feeds.NetworkMs(now))
	s.server.Roster.Note(id, "read", channel, problem)
	return problem
}

func (s *session) addRead(read *wire.Read, r reading) *wire.Problem {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, taken := s.reads[read.Id]
	switch {
	case taken || len(read.Queries) > wire.MaxChannels:
		return wire.Problemf(wire.Code_CODE_INVALID, "a read needs an id of its own, and at most %d queries", wire.MaxChannels)
	case slices.ContainsFunc(read.Queries, func(q *wire.Query) bool { return q.SizeVT() > wire.MaxQueryBytes }):
		return wire.Problemf(wire.Code_CODE_INVALID, "a query can have %d bytes", wire.MaxQueryBytes)
	case len(s.reads) >= wire.MaxReads || s.running.Load() >= maxRunning:
		return wire.Problemf(wire.Code_CODE_OVERLOADED, "a link can have %d reads at once", wire.MaxReads).WithRetry(StartingWait)
	case !s.server.readRoom.admitsHistory(int(s.running.Load())):
		// Those that are cancelled count too, since on a starved bridge they take seconds to stop.
		s.recallOldestRead()
		return errNoReadRoom
	case s.share == history.Share{}:
		s.share = history.NewShare()
	}
	if s.reads != nil {
		s.reads[read.Id] = r
		return nil
	}
	s.reads = map[uint64]reading{read.Id: r}
	s.fitKernelQueue()
	return nil
}

// recallOldestRead needs s.mu. It makes a link's reads take turns, or two downloads would shut out its subscriptions.
func (s *session) recallOldestRead() {
	if len(s.reads) == 0 {
		return
	}
	oldest := slices.MinFunc(slices.Collect(maps.Values(s.reads)), func(a, b reading) int { return a.began.Compare(b.began) })
	if time.Since(oldest.began) >= readTurn {
		oldest.credit.Recall()
	}
}

// takeCredit takes one without bytes for the receipt of a slice, whose read may have ended.
func (s *session) takeCredit(credit *wire.Credit) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if credit.Bytes == 0 {
		s.share.Receipt()
	} else if r, ok := s.reads[credit.Id]; ok {
		r.credit.Add(credit.Bytes)
	}
}

func (s *session) endRead(id uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if r, ok := s.reads[id]; ok {
		r.cancel()
		if delete(s.reads, id); len(s.reads) == 0 {
			// Most links read only as they begin.
			s.reads = nil
			s.fitKernelQueue()
		}
	}
}

// fitKernelQueue needs s.mu. Between reads and tails' answers, the kernel may hold a little more of a burst of live messages.
func (s *session) fitKernelQueue() { s.link.KeepKernelQueueShort(len(s.reads) > 0 || s.tailSending) }
