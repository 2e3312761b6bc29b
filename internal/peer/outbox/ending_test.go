package outbox

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

func (r *rig) answer(made sentAttempt, code wire.Code) {
	r.Ack(r.now, &wire.Ack{Attempt: made.Attempt, Term: 1, Problem: &wire.Problem{Code: code}})
}

func TestADenialEndsTheSendsBehindIt(t *testing.T) {
	r := newRig(0, true)
	var deletion *wire.Ack
	before, denied := r.post("c"), r.post("c")
	r.Add(0, &Send{Content: &wire.Content{Channel: "c", Kind: wire.Kind_KIND_DELETION}, Done: func(ack *wire.Ack) { deletion = ack }})
	behind, elsewhere := r.post("c"), r.post("d")
	r.answer(r.sent[1], wire.Code_CODE_DENIED)
	if (*denied).GetProblem().GetCode() != wire.Code_CODE_DENIED || (*behind).GetProblem().GetCode() != wire.Code_CODE_DENIED {
		t.Errorf("the denied post ended as %v, and the one behind it as %v", *denied, *behind)
	}
	if deletion.GetProblem().GetCode() != wire.Code_CODE_UNAVAILABLE {
		t.Errorf("a deletion, which takes another right, ended as %v", deletion)
	}
	if *before != nil || *elsewhere != nil {
		t.Errorf("the post before it ended as %v, and another channel's as %v", *before, *elsewhere)
	}
}

func TestAReusedKeySettlesOnceTheOpenAttemptsHaveLapsed(t *testing.T) {
	for _, term := range []uint64{1, 2} {
		r := newRig(1, true)
		r.Ack(0, &wire.Ack{Attempt: r.last().Attempt, Term: 1})
		outcome := r.post("rival")
		lapsesAt := time.Duration(r.last().Content.ExpiresMs) * time.Millisecond
		for r.pass(leastPatience + time.Millisecond); *outcome == nil; r.pass(time.Millisecond) {
			r.Ack(r.now, &wire.Ack{Attempt: r.last().Attempt, Term: term, Problem: &wire.Problem{Code: wire.Code_CODE_KEY_REUSED}})
		}
		if got := (*outcome).Problem.GetCode(); got != wire.Code_CODE_KEY_REUSED || r.now <= lapsesAt || r.now > lapsesAt+time.Second {
			t.Errorf("in term %d, with an attempt of term 1 open until %v: %v at %v", term, lapsesAt, got, r.now)
		}
		if r.post("rival"); r.last().Content.Behind != nil {
			t.Errorf("in term %d, the next send waits behind %v", term, r.last().Content.Behind)
		}
	}
}

func TestARepeatIsNotFailedForItsKeyWhileTheFirstSendIsOpen(t *testing.T) {
	r := newRig(0, true)
	_, repeat := r.post("c"), r.post("c")
	if r.answer(r.last(), wire.Code_CODE_KEY_REUSED); *repeat != nil {
		t.Errorf("it ended as %v", *repeat)
	}
}

func TestASaltIsRenewedIfItsTimeProvesWrong(t *testing.T) {
	for _, wrongBy := range []time.Duration{-90 * time.Second, 90 * time.Second} {
		r, device := newRig(0, true), identity.Generate()
		r.Salts, r.slept = chain.NewSalts(device), time.Hour+wrongBy
		r.post("c")
		r.slept = time.Hour
		r.answer(r.last(), wire.Code_CODE_EXPIRED)
		r.pass(2 * setbackWait)
		if want := chain.NewSalts(device).For(r.last().Content, r.NetworkMs(r.last().at)); !bytes.Equal(r.last().Content.Salt, want) {
			t.Errorf("after a time that was off by %v, the salt is %x and not %x", wrongBy, r.last().Content.Salt, want)
		}
	}
}

func TestAWriteThatMustWaitForAnUpgradeHoldsUpNoOtherChannel(t *testing.T) {
	p := &player{links: [2]wire.LinkID{primary, standby}}
	p.Outbox, p.granted = New(p, p), true
	p.setEpoch(0)
	p.CheckLinks(0)
	p.do(strings.Fields("write read 100 marker"))
	// These are the words of 0.8.4 and 0.9.0.
	early := wire.Problemf(wire.Code_CODE_UNAVAILABLE, "the send needs a feature level above 1: upgrade all the bridges").WithRetry(time.Second)
	p.Ack(p.now, &wire.Ack{Attempt: 1, Term: 1, Problem: early})
	if p.do(strings.Fields("post club 100 hello")); !strings.Contains(p.out.String(), "hello") {
		t.Errorf("the attempts are:\n%s", &p.out)
	}
}

func TestADeletionDoesNotWaitOutSlowModeWithThePostBeforeIt(t *testing.T) {
	r, hints := newRig(0, true), []time.Duration{}
	for _, kind := range []wire.Kind{wire.Kind_KIND_POST, wire.Kind_KIND_DELETION, wire.Kind_KIND_POST} {
		r.Add(0, &Send{Content: &wire.Content{Channel: "c", Kind: kind}, Done: func(ack *wire.Ack) { hints = append(hints, ack.Problem.Retry()) }})
	}
	r.Ack(0, &wire.Ack{Attempt: 1, Term: 1, Problem: wire.Problemf(wire.Code_CODE_OVERLOADED, "slow mode").WithRetry(time.Minute)})
	if len(hints) != 3 || hints[0] != time.Minute || hints[1] != retryHint || hints[2] != time.Minute {
		t.Errorf("the hints are %v", hints)
	}
}
