package history

import (
	"bytes"
	"context"
	"encoding/hex"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// slowLink takes 3 s for each slice. It keeps the records of one page.
type slowLink struct {
	tape
	share   Share
	records []byte
}

func (l *slowLink) Send(messages ...wire.Message) {
	l.tape.Send(messages...)
	for _, message := range messages {
		if page, ok := message.(*wire.Page); ok {
			if l.records = append(append(l.records, page.Slice...), page.Run.GetRecords()...); page.Run == nil {
				time.AfterFunc(3*time.Second, l.share.Receipt)
			}
		}
	}
}

func slicedRead() (Request, *slowLink) {
	request, _ := slowRead(pageMessages)
	to := &slowLink{share: request.Share}
	request.To, request.Credit, request.TakesSlices = to, NewCredit(writeBytes), true
	return request, to
}

// deletingHome has deleted one message, once that is set.
type deletingHome struct {
	evenHome
	seq atomic.Uint64
}

func (h *deletingHome) Locate(ctx context.Context, queries []*wire.Query) []Located {
	return erasingHome{revision: &h.seq}.Locate(ctx, queries)
}

func (h *deletingHome) Fetch(view View, after, through uint64) (chain.Run, *wire.Problem) {
	run, problem := h.evenHome.Fetch(view, after, through)
	return run.Erase([]chain.ID{chain.NewID(1, 0, 0, h.seq.Load())}), problem
}

// After a second, two slices have gone, and the second has ended inside a message.
func TestADeletionReachesWhatIsLeftOfASlicedPage(t *testing.T) {
	first, _ := evenHome{}.Fetch(View{}, 0, 1)
	cut := uint64(2*firstStep/first.Bytes() + 1)
	for _, heard := range []bool{true, false} {
		for _, seq := range []uint64{cut - 1, cut, cut + 1, pageMessages} {
			synctest.Test(t, func(t *testing.T) {
				defer time.Sleep(time.Minute)
				home := new(deletingHome)
				s := NewServer(home)
				time.AfterFunc(time.Second, func() {
					if home.seq.Store(seq); heard {
						id := chain.NewID(1, 0, 0, seq)
						run, _ := chain.NewRun(999, chain.Hash{}, chain.AppendRecord(nil, chain.Fields{ID: chain.NewID(2, 0, 0, 1000), Kind: wire.Kind_KIND_DELETION, Payload: id[:]}))
						s.NoteRun("square", run)
					}
				})
				request, to := slicedRead()
				if s.Serve(t.Context(), request); (to.problem != nil) != (seq == cut) || to.problem.Permanent() {
					t.Errorf("#%d, heard %v: the read ended with %v", seq, heard, to.problem)
				}
				want, _ := evenHome{}.Fetch(View{}, 0, pageMessages)
				if seq > cut {
					want, _ = home.Fetch(View{}, 0, pageMessages)
				}
				charged := writeBytes - int(request.Credit.bytes.Load())
				if seq != cut && (!bytes.Equal(to.records, want.Frame("", nil).Records) || charged != want.Bytes()) {
					t.Errorf("#%d, heard %v: it got %d bytes and was charged %d, not %d", seq, heard, len(to.records), charged, want.Bytes())
				}
			})
		}
	}
}

func TestADeletionSpoilsACompressedPageThatHasBegun(t *testing.T) {
	run, _ := evenHome{}.Fetch(View{}, 0, 3)
	page := &gathered{run: run, frame: &wire.Page{Run: &wire.Run{}, Deflated: []byte("the rest")}, begun: true}
	if page.erase([]chain.ID{run.Record(1).ID()}); !page.spoilt {
		t.Error("its rest would still go")
	}
}

// thinningHome has texts that compress to about half, and has deleted its first few.
type thinningHome struct{ deletingHome }

func (h *thinningHome) Fetch(_ View, after, through uint64) (chain.Run, *wire.Problem) {
	var records []byte
	var deleted []chain.ID
	for seq := after + 1; seq <= through; seq++ {
		id, noise := chain.NewID(1, 0, 0, seq), make([]byte, 1024)
		_, _ = rand.NewChaCha8([32]byte{byte(seq)}).Read(noise)
		if records = chain.AppendRecord(records, chain.Fields{ID: id, Payload: hex.AppendEncode(nil, noise)}); seq <= h.seq.Load() {
			deleted = append(deleted, id)
		}
	}
	run, _ := chain.NewRun(after, chain.Hash{}, records)
	return run.Erase(deleted), nil
}

func TestASlicedPageArrivesWhileItsFirstMessagesAreDeleted(t *testing.T) {
	for name, inflates := range map[string]bool{"plain": false, "compressed": true} {
		t.Run(name, func(t *testing.T) {
			const tries = 2
			arrived := false
			synctest.Test(t, func(t *testing.T) {
				defer time.Sleep(time.Minute)
				home := new(thinningHome)
				s, link := NewServer(home), NewShare()
				for try := 0; try < tries && !arrived; try++ {
					time.AfterFunc(time.Second, func() { home.seq.Add(1) })
					request, to := slicedRead()
					request.Inflates, request.Share, to.share = inflates, link, link
					s.Serve(t.Context(), request)
					arrived = to.problem == nil
				}
			})
			if !arrived {
				t.Errorf("%d deletions made the page begin %[1]d times", tries)
			}
		})
	}
}

func TestAGrantsEndStopsASlicedPage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		request, to := slicedRead()
		end := time.Now().Add(time.Second)
		request.Allowed = forEach(func(string) *wire.Problem {
			if time.Now().After(end) {
				return wire.Problemf(wire.Code_CODE_DENIED, "expired")
			}
			return nil
		})
		if NewServer(evenHome{}).Serve(t.Context(), request); to.problem == nil || len(to.records) > 2*firstStep {
			t.Errorf("it got %d bytes, and %v", len(to.records), to.problem)
		}
	})
}
