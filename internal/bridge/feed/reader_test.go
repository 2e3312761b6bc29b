package feed

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// listener is a reader of one channel, and a record of what it handed on.
type listener struct {
	*Reader
	now time.Duration
	got string
}

func (*listener) Tell(string, wire.Message)              {}
func (*listener) Ask(string, wire.Message)               {}
func (*listener) Peers() int                             { return 0 }
func (*listener) SpendOnPush(time.Duration, string) bool { return true }
func (*listener) Members(string) int                     { return 0 }
func (l *listener) Undo(string)                          { l.got += "undo " }

func (l *listener) Deliver(_ time.Duration, _ string, run chain.Run, _ bool, _ time.Duration) {
	l.got += fmt.Sprintf("%d-%d ", run.After(), run.Through())
}

// answer has a seat answer a probe that was sent just now. Its time is past its messages'.
func (l *listener) answer(seat string) {
	l.now += time.Millisecond
	l.Fresh(l.now, seat, &wire.Fresh{Echo: uint64(l.now), Checked: int64(l.now), TimeMs: (24*time.Hour + l.now).Milliseconds()})
}

func TestAFeedTellsARollbackFromASeatThatIsBehind(t *testing.T) {
	old := newRig(t, 9).Run
	// The other chain shares the first three messages.
	var records []byte
	for seq := range uint64(6) {
		records = chain.AppendRecord(records, chain.Fields{ID: chain.NewID(1<<40, 0, 0, 4+seq)})
	}
	other, err := chain.NewRun(3, old.HashAt(3), records)
	if err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]struct {
		sent []chain.Run
		want string
	}{
		"level":                 {[]chain.Run{old.Slice(7, 7)}, ""},
		"behind for a moment":   {[]chain.Run{old.Slice(5, 5), old.Slice(5, 9)}, "7-9 "},
		"rolled back":           {[]chain.Run{other.Slice(5, 5)}, "undo 5-5 "},
		"rolled back and level": {[]chain.Run{other.Slice(7, 7)}, "undo 7-7 "},
		"rolled back and ahead": {[]chain.Run{other.Slice(7, 9)}, "undo 7-9 "},
	} {
		l := &listener{}
		l.Reader = NewReader("far", &netmap.Map{Shards: []netmap.Shard{{Seats: [netmap.Seats]string{"a", "b", "c"}}}}, l)
		l.Follow("club", false)
		l.answer("a")
		l.Run(l.now, "a", &wire.Run{Channel: "club"}, old.Slice(0, 7))
		l.LinkDown(l.now, "a")
		early := &wire.Fresh{Echo: uint64(l.now), Checked: int64(l.now)}
		l.answer("b")
		l.got = ""
		for _, run := range c.sent {
			l.Run(l.now, "b", &wire.Run{Channel: "club"}, run)
			// This answer need not cover what the last seat sent.
			l.Fresh(l.now, "b", early)
		}
		if l.answer("b"); l.got != c.want {
			t.Errorf("%s: got %q, want %q", name, l.got, c.want)
		}
	}
}

func TestAnAttemptGoesToASeatThatAnswers(t *testing.T) {
	for name, c := range map[string]struct {
		heard string
		hedge bool
		want  string
	}{
		"all answer":                    {"abc", false, "a"},
		"a hedge":                       {"abc", true, "b"},
		"the leader is silent":          {"bc", false, "b"},
		"the feed's seat is silent too": {"c", false, "c"},
		"a hedge, and no feed":          {"ac", true, "a"},
		"none answers":                  {"", false, "b"},
	} {
		l := &listener{}
		l.Reader = NewReader("far", &netmap.Map{Shards: []netmap.Shard{{Seats: [netmap.Seats]string{"a", "b", "c"}}}}, l)
		l.answer("b")
		if got := l.Route(0, "a", c.hedge, func(seat string) bool { return strings.Contains(c.heard, seat) }); got != c.want {
			t.Errorf("%s: it goes to %q", name, got)
		}
	}
}
