package statefeed

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardline/shardline/internal/base/memory"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

const tick = 400 * time.Millisecond

// scene has followers, who end with it.
type scene struct {
	*Server
	t         *testing.T
	home      *logHome
	followers sync.WaitGroup
}

func inScene(t *testing.T, roundTrip time.Duration, play func(*testing.T, *scene)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, end := context.WithCancel(t.Context())
		s := &scene{t: t, home: newLogHome(roundTrip)}
		s.Server = NewServer(ctx, s.home, memory.Least)
		defer time.Sleep(time.Minute)
		defer s.followers.Wait()
		defer end()
		play(t, s)
	})
}

// follow asks as a peer does, and returns the seq that it has reached.
func (s *scene) follow(user string, query *wire.StateQuery, take func(*wire.StatePage)) *atomic.Uint64 {
	reached := new(atomic.Uint64)
	s.followers.Go(func() {
		for s.ctx.Err() == nil {
			page, problem := s.Serve(s.ctx, by(user, query))
			if query.Wait = problem == nil && !page.More; problem != nil {
				time.Sleep(problem.Retry())
				continue
			}
			query.After = page.Cursor
			reached.Store(chain.IDFromBytes(page.Cursor).Seq())
			take(page)
		}
	})
	return reached
}

func ignore(*wire.StatePage) {}

func TestBurstsComeInPagesThatAddUpToTheState(t *testing.T) {
	inScene(t, time.Millisecond, func(t *testing.T, s *scene) {
		random, held := rand.New(rand.NewPCG(1, 2)), make([]sync.Map, 8)
		for i := range held {
			s.follow("ada", &wire.StateQuery{After: cursorAt(0), Count: true, Expand: "n"}, func(page *wire.StatePage) {
				if page.SizeVT() > keyed.PageBytes+2*keyed.MaxValueBytes {
					t.Errorf("an answer has %d bytes", page.SizeVT())
				}
				for _, e := range page.Entries {
					if earlier, had := held[i].Swap([2]string{e.Name, e.User}, e.Value); had && bytes.Compare(earlier.([]byte), e.Value) > 0 {
						t.Errorf("follower %d went back to an earlier value", i)
					}
				}
				for _, c := range page.Counts {
					held[i].Store(c.Name, c.Count)
				}
				// The slower ones fall out of the window.
				time.Sleep(time.Duration(i*i) * 50 * time.Millisecond)
			})
		}
		for n := range 3000 {
			s.home.write(fmt.Sprint("n", random.IntN(20)), fmt.Sprint(random.IntN(40)), append(fmt.Appendf(nil, "%6d", n), make([]byte, random.IntN(4000))...))
			if random.IntN(300) == 0 {
				s.home.tick()
				time.Sleep(tick)
			}
		}
		s.home.tick()
		time.Sleep(2 * time.Minute)
		for i := range held {
			for key, e := range s.home.latest {
				value, _ := held[i].Load(key)
				count, _ := held[i].Load(e.Name)
				if got, _ := value.([]byte); !bytes.Equal(got, e.Value) || count != s.home.counts[e.Name] {
					t.Fatalf("follower %d has %.6q and the count %v for %v", i, got, count, key)
				}
			}
		}
	})
}

func TestACrowdThatHasFallenBehindSharesItsPages(t *testing.T) {
	inScene(t, 30*time.Millisecond, func(t *testing.T, s *scene) {
		const writes, crowd, places = 30_000, 300, 20
		s.home.processor = make(chan struct{}, 1)
		for n := range writes {
			s.home.write(fmt.Sprint("m/", n%5), fmt.Sprint(n), nil)
		}
		var reached []*atomic.Uint64
		for i := range crowd {
			query := &wire.StateQuery{After: cursorAt(uint64(i % places * 173)), Count: true}
			reached = append(reached, s.follow(fmt.Sprint(i), query, func(*wire.StatePage) { time.Sleep(time.Duration(i) * 100 * time.Microsecond) }))
		}
		time.Sleep(5 * time.Second)
		for i, r := range reached {
			if r.Load() != writes {
				t.Fatalf("follower %d has reached %d", i, r.Load())
			}
		}
		if _, rows, _ := s.home.work(); rows > crowd*writes/15 {
			t.Errorf("the home has looked at each row %d times", rows/writes)
		}
	})
}

func TestFollowersOfCountsKeepUpWithAChannelsLimitFarFromItsHome(t *testing.T) {
	inScene(t, 600*time.Millisecond, func(t *testing.T, s *scene) {
		const perTick, backlog = 100, 2000
		value, written := make([]byte, keyed.MaxValueBytes), uint64(0)
		write := func(count int) {
			for range count {
				written++
				s.home.write("profile", fmt.Sprint(written), value)
			}
			s.home.tick()
			time.Sleep(tick)
		}
		write(backlog)
		reached := s.follow("ada", &wire.StateQuery{After: cursorAt(0), Count: true}, ignore)
		for n := range 75 {
			if write(perTick); n > 40 && written-reached.Load() > 5*perTick {
				t.Fatalf("after %d ticks the follower is %d writes behind", n, written-reached.Load())
			}
		}
	})
}

func TestOneUsersPrefixesStayInTheRoomAndLeaveACrowdItsWindow(t *testing.T) {
	inScene(t, time.Millisecond, func(t *testing.T, s *scene) {
		const name, crowd = "nnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnn", 50
		for length := range name {
			s.follow("mallory", &wire.StateQuery{Channel: "own", Prefix: name[:length], User: "nobody", After: cursorAt(0)}, ignore)
		}
		for i := range crowd {
			s.follow(fmt.Sprint(i), &wire.StateQuery{Channel: "square", Count: true, After: cursorAt(0)}, ignore)
		}
		for n := range 10 {
			time.Sleep(tick)
			for i := range 50 {
				s.home.write(name, fmt.Sprint(n, i), make([]byte, 4000))
			}
			s.home.tick()
			if time.Sleep(tick / 4); s.room.bytes.Load() > s.room.most {
				t.Fatalf("the windows have %d bytes", s.room.bytes.Load())
			}
		}
		synctest.Wait()
		if _, tells := s.feeds[subject{channel: "square"}].look(chain.IDFromBytes(cursorAt(0))); !tells {
			t.Error("the crowd's window has been cut short")
		}
		s.home.locked(func() { clear(s.home.payers) })
		s.home.tick()
		time.Sleep(tick)
		s.home.locked(func() {
			if len(s.home.payers) != 2 {
				t.Errorf("her feeds and the crowd's are charged to %d payers", len(s.home.payers))
			}
		})
	})
}

func TestRequestsThatAreGivenUpLeaveNoMoreFeedsThanFit(t *testing.T) {
	inScene(t, 0, func(t *testing.T, s *scene) {
		_, _ = s.Serve(s.ctx, by("mallory", &wire.StateQuery{After: cursorAt(0)}))
		gone, cancel := context.WithCancel(s.ctx)
		cancel()
		for i := range 3 * s.mostFeeds {
			_, _ = s.Serve(gone, by("mallory", &wire.StateQuery{Prefix: fmt.Sprint(i), After: cursorAt(0), Wait: true}))
		}
		synctest.Wait()
		if _, _, feeds := s.home.work(); feeds != s.mostFeeds {
			t.Errorf("%d feeds run, and %d fit", feeds, s.mostFeeds)
		}
	})
}

func TestARefusedFeedAsksAgainWithoutSendingItsCrowdToTheHome(t *testing.T) {
	inScene(t, time.Millisecond, func(t *testing.T, s *scene) {
		var reached *atomic.Uint64
		for i := range 100 {
			reached = s.follow(fmt.Sprint(i), &wire.StateQuery{After: cursorAt(0)}, ignore)
		}
		time.Sleep(time.Second)
		s.home.locked(func() { s.home.busy, s.home.asked = true, 0 })
		s.home.write("topic", "", nil)
		s.home.tick()
		time.Sleep(2 * time.Second)
		s.home.locked(func() { s.home.busy = false })
		time.Sleep(2 * time.Second)
		if asked, _, _ := s.home.work(); reached.Load() != 1 || asked > 5 {
			t.Errorf("after %d requests, a follower has reached %d", asked, reached.Load())
		}
	})
}

func TestEqualReadsShareOnlyARequestThatIsSentAfterTheyCame(t *testing.T) {
	inScene(t, 50*time.Millisecond, func(t *testing.T, s *scene) {
		for n := range uint64(1000) {
			s.home.write("topic", "", nil)
			s.followers.Go(func() {
				if page, _ := s.Serve(s.ctx, by(fmt.Sprint(n), &wire.StateQuery{Patient: n%2 == 0})); chain.IDFromBytes(page.GetCursor()).Seq() <= n {
					t.Errorf("the read after write %d got %v", n+1, page)
				}
			})
			time.Sleep(time.Millisecond)
		}
		s.followers.Wait()
		synctest.Wait()
		if asked, _, _ := s.home.work(); asked > 22 || len(s.calls.lines) > 0 {
			t.Errorf("they took %d requests, and left %d lines", asked, len(s.calls.lines))
		}
	})
}

func TestNoRequestIsSentForReadersWhoHaveGone(t *testing.T) {
	inScene(t, time.Second, func(t *testing.T, s *scene) {
		for range 20 {
			ctx, cancel := context.WithTimeout(s.ctx, readsGather/4)
			_, _ = s.Serve(ctx, by("ada", new(wire.StateQuery)))
			cancel()
		}
		time.Sleep(5 * time.Second)
		if asked, _, _ := s.home.work(); asked != 1 {
			t.Errorf("%d requests were sent", asked)
		}
	})
}

func TestNoPageIsCutWhileASeatMayNotKnowItsCursor(t *testing.T) {
	inScene(t, time.Millisecond, func(t *testing.T, s *scene) {
		const burst = 300
		s.home.old = true
		write := func(from int) {
			for n := range burst {
				s.home.write("profile", fmt.Sprint(from+n), make([]byte, 4000))
			}
			s.home.tick()
			time.Sleep(time.Second)
		}
		write(0)
		var got atomic.Int64
		s.follow("ada", &wire.StateQuery{After: cursorAt(0)}, func(page *wire.StatePage) {
			if cursor := chain.IDFromBytes(page.Cursor); page.Lost || uint64(cursor.Stamp()) != cursor.Seq() || page.SizeVT() > 3*keyed.PageBytes {
				t.Errorf("a page of %d bytes has the stamp %d and the seq %d", page.SizeVT(), cursor.Stamp(), cursor.Seq())
			}
			got.Add(int64(len(page.Entries)))
			time.Sleep(10 * time.Millisecond)
		})
		time.Sleep(time.Second)
		if write(burst); got.Load() != 2*burst {
			t.Errorf("the follower has got %d entries", got.Load())
		}
	})
}
