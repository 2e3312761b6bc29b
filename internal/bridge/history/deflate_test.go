package history

import (
	"bytes"
	"compress/flate"
	"crypto/rand"
	"io"
	"math"
	"testing"
	"testing/synctest"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

type pageKeeper struct {
	tape
	pages []*wire.Page
}

func (r *pageKeeper) Send(messages ...wire.Message) {
	for _, message := range messages {
		if page, is := message.(*wire.Page); is {
			r.pages = append(r.pages, page)
		}
	}
}

func pagesOf(t *testing.T, s *Server, messages uint64, inflates bool) []*wire.Page {
	read, to := &wire.Read{Window: math.MaxUint32, Inflates: inflates, Queries: []*wire.Query{{Channel: "square", Limit: &messages}}}, new(pageKeeper)
	s.Serve(t.Context(), Request{Read: read, To: to, Share: NewShare(), Credit: NewCredit(read.Window), Over: func() {}, Allowed: allowAll})
	return to.pages
}

func TestWholePagesAreCompressedOnceForThoseWhoAsk(t *testing.T) {
	s := NewServer(evenHome{})
	first, second, plain := pagesOf(t, s, pageMessages+1, true), pagesOf(t, s, pageMessages, true), pagesOf(t, s, pageMessages, false)
	inflated, err := io.ReadAll(flate.NewReader(bytes.NewReader(first[0].Deflated)))
	if err != nil || !bytes.Equal(inflated, plain[0].Run.Records) || int(first[0].RecordBytes) != len(inflated) || first[0].Run.Records != nil {
		t.Fatalf("the page inflates to %d bytes of %d: %v", len(inflated), first[0].RecordBytes, err)
	}
	if &first[0].Deflated[0] != &second[0].Deflated[0] {
		t.Error("the page was compressed twice")
	}
	if part := pagesOf(t, s, pageMessages-1, true)[0]; part.Deflated != nil || first[1].Deflated != nil || plain[0].Deflated != nil {
		t.Error("a part of a page, a small page or an unasked one was compressed")
	}
	if want := len(inflated) + len(first[1].Run.Records) + len(first[0].Deflated) + 2*pageOverhead; s.cache.bytes != want {
		t.Errorf("the cache counts %d bytes, and has %d", s.cache.bytes, want)
	}
}

func TestNothingIsCompressedForLittleGainOrAtTheCostOfAWait(t *testing.T) {
	s, ciphertext := NewServer(evenHome{}), make([]byte, 1<<16)
	_, _ = rand.Read(ciphertext[len(ciphertext)/10:])
	if deflated, tried := s.cache.deflaters.deflate(ciphertext); deflated != nil || !tried {
		t.Error("ciphertext was compressed, or not tried")
	}
	for range cap(s.cache.deflaters) {
		<-s.cache.deflaters
	}
	busy := pagesOf(t, s, pageMessages, true)[0]
	s.cache.deflaters <- nil
	if busy.Run.Records == nil || pagesOf(t, s, pageMessages, true)[0].Deflated == nil {
		t.Error("a page did not go as it was while the compressors were busy, and compressed afterwards")
	}
}

func TestADeletionReachesAPageThatIsAlreadyCompressed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		home := new(lateDeleter)
		home.hearer = NewServer(home)
		page := pagesOf(t, home.hearer, pageMessages, true)[0]
		if run, err := chain.ParseRun(page.Run); err != nil || page.Deflated != nil || !run.Record(1).Erased() {
			t.Errorf("the page still has the text: %v", err)
		}
	})
}

// lateDeleter deletes a page's first message just after it has read the page.
type lateDeleter struct {
	evenHome
	hearer *Server
}

func (h *lateDeleter) Fetch(view View, after, through uint64) (chain.Run, *wire.Problem) {
	defer (&raidedHome{hearer: h.hearer}).deleteOne()
	return h.evenHome.Fetch(view, after, through)
}
