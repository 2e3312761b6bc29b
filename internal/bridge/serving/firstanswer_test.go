package serving

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

type timedCork chan time.Time

func (timedCork) Cork()     {}
func (c timedCork) Uncork() { c <- time.Now() }

func TestAFirstAnswerWaitsOnlyForWhatWasAskedWithIt(t *testing.T) {
	const work, locating = 20 * time.Millisecond, 70 * time.Millisecond
	join, read := &wire.Join{}, &wire.Read{}
	for name, c := range map[string]struct {
		requests       []wire.Message
		located, wants time.Duration
	}{
		"nothing":                 {nil, time.Hour, lingerTime},
		"a join":                  {[]wire.Message{join}, time.Hour, work + lingerTime},
		"and a read":              {[]wire.Message{join, read}, locating, 2*work + locating},
		"whose home is electing":  {[]wire.Message{join, read}, time.Hour, longestGather},
		"a send after such a one": {[]wire.Message{read, &wire.Send{}}, locating, 2*work + locating},
	} {
		synctest.Test(t, func(t *testing.T) {
			var answer firstAnswer
			written, began := make(timedCork, 1), time.Now()
			answer.begin(written, longestGather)
			answer.served()
			for _, request := range c.requests {
				answer.asked(wire.Wrap(request))
				time.Sleep(work)
				answer.served()
			}
			time.Sleep(c.located)
			answer.complete()
			if took := (<-written).Sub(began); took != c.wants {
				t.Errorf("%s: it left after %v, want %v", name, took, c.wants)
			}
		})
	}
}

func TestAFirstAnswerWaitsForAReadOnlyWhileThatNeedsNothingFromItsReader(t *testing.T) {
	small := &wire.Page{Run: &wire.Run{Records: make([]byte, 100)}}
	for name, c := range map[string]struct {
		written []wire.Message
		wants   time.Duration
	}{
		"spans and a page": {[]wire.Message{&wire.Spans{}, small}, longestGather},
		"the end":          {[]wire.Message{small, &wire.ReadEnd{}}, 0},
		"a slice":          {[]wire.Message{&wire.Page{Slice: []byte{1}}}, 0},
		"a large page":     {[]wire.Message{&wire.Page{RecordBytes: gatheredPageBytes}}, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			var answer firstAnswer
			written, began := make(timedCork, 1), time.Now()
			answer.begin(written, longestGather)
			answer.asked(wire.Wrap(&wire.Read{}))
			answer.served()
			answer.wrote(c.written)
			if took := (<-written).Sub(began); took != c.wants {
				t.Errorf("after %s it left in %v, want %v", name, took, c.wants)
			}
		})
	}
}
