package feed

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// rig is a log of one channel, with a message each second, and a follower that notes what it gets.
type rig struct {
	chain.Run
	broken bool
	got    string
	check  *Check
}

func newRig(t *testing.T, messages uint64) *rig {
	t.Helper()
	var records []byte
	for seq := range messages {
		records = chain.AppendRecord(records, chain.Fields{ID: chain.NewID(chain.StampAt(time.Unix(int64(seq), 0)), 0, 0, seq+1)})
	}
	run, err := chain.NewRun(0, chain.Hash{}, records)
	if err != nil {
		t.Fatal(err)
	}
	return &rig{Run: run}
}

func (r *rig) Head(string) (chain.Run, uint32, *wire.Problem) {
	if r.broken {
		return chain.Run{}, 0, &wire.Problem{}
	}
	return r.Since(r.Through()), 0, nil
}

func (r *rig) Page(_ string, _ uint32, after, through uint64) (chain.Run, *wire.Problem) {
	return r.Slice(after, through), nil
}

func (r *rig) Confirm(check *Check) { r.check = check }

func (r *rig) Send(message wire.Message) {
	if frame, ok := message.(*wire.Run); ok {
		run, _ := chain.ParseRun(frame)
		r.got += fmt.Sprintf("%d-%d ", run.After(), run.Through())
	} else {
		r.got += "fresh "
	}
}

func TestWhereAFeedBegins(t *testing.T) {
	const head = 2 * catchUpMessages
	for name, c := range map[string]struct {
		after *uint64
		eager bool
		want  string
	}{
		"at a cursor":               {new(uint64(head - 100)), true, "3996-4096 "},
		"at the head, if far ahead": {new(uint64(1)), true, "4096-4096 "},
		"at the head, if beyond it": {new(uint64(head + 1)), true, "4096-4096 "},
		"at the head, if level":     {new(uint64(head)), true, "4096-4096 "},
		"some seconds back":         {nil, true, "4088-4096 "},
		"at the head":               {nil, false, "4096-4096 "},
	} {
		r := newRig(t, head)
		s := NewSource(r)
		for seq := range uint64(head) {
			s.Applied(0, "c", 0, r.Slice(seq, seq+1), 0)
		}
		if s.Follow(r, 0, &wire.Want{Channel: "c", After: c.after, Eager: c.eager}); r.got != c.want {
			t.Errorf("%s: got %q, want %q", name, r.got, c.want)
		}
	}
}

func TestAProbeIsAnsweredOnlyBehindTheData(t *testing.T) {
	r := newRig(t, 5)
	s := NewSource(r)
	r.broken = true
	s.Follow(r, 0, &wire.Want{Channel: "c", After: new(uint64(2))})
	probe := func() {
		s.Probe(0, r, &wire.Probe{Prompt: true})
		s.Confirmed(0, r.check, &wire.Fresh{}, nil)
	}
	probe()
	r.broken = false
	if probe(); r.got != "2-5 fresh " {
		t.Errorf("got %q", r.got)
	}
}
