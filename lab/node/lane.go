package node

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/lab/record"
	"github.com/shardline/shardline/lab/trace"
)

const (
	// answerWithinMS is how long one attempt may go unanswered.
	answerWithinMS = 15_000
	// A lane attempts this many waiting posts at once after a failure, and after a return. Each
	// acknowledgment adds one. A wide window after a refusal would only be refused again.
	repeatWindow, resumeWindow = 2, 64
)

// post is a send line on its way to an outcome.
type post struct {
	record.Post
	line Line
	// key is kept from one attempt to the next only while an attempt may have been saved. A refused
	// attempt that was saved all the same then shows, where a repeat under its key would hide it.
	key     string
	doubted bool
	pending *shardline.Pending
	began   int64
}

// lane is one sender's unsettled posts in one channel, in order. Its actor's lock guards it.
type lane struct {
	actor *actor
	queue []*post
	// flying is how many posts at the front of the queue have an attempt under way.
	flying, window int
	// watched is set while a goroutine awaits answers, and stalled while it waits to repeat.
	watched, stalled bool
}

func (a *actor) send(line Line) {
	a.mu.Lock()
	defer a.mu.Unlock()
	l := a.lanes[line.Channel]
	if l == nil {
		l = &lane{actor: a}
		a.lanes[line.Channel] = l
	}
	p := &post{line: line, Post: record.Post{Channel: line.Channel, Outcome: record.Unanswered, Clock: line.At}}
	a.posts = append(a.posts, p)
	l.queue = append(l.queue, p)
	switch {
	case a.session == nil:
	case l.stalled || l.flying < len(l.queue)-1:
		// The network would refuse it along with a refused post that it waits behind.
		if ahead := len(l.queue) - 2; ahead >= 0 && l.queue[ahead].Refusals > 0 {
			p.Refusals++
		}
	default:
		l.attemptNext()
	}
}

// resume starts a lane again in a new session.
func (l *lane) resume() {
	l.flying, l.window, l.stalled = 0, resumeWindow, false
	l.fill()
}

func (l *lane) fill() {
	for l.flying < min(len(l.queue), l.window) {
		l.attemptNext()
	}
}

func (l *lane) attemptNext() {
	a, p := l.actor, l.queue[l.flying]
	payload := trace.Payload(a.cast.Seed, uint64(p.line.Post), p.line.Bytes)
	if p.began = a.clock().Now(); p.Refusals > 0 {
		p.Clock = p.began
	}
	if p.Clock = a.clockAfterAbsence(p.Clock, p.began); !p.doubted {
		p.key, p.Tried = keyFor(p.line.Post, p.Clock, payload).String(), p.began
	}
	options := []shardline.SendOption{shardline.WithKey(p.key)}
	if l.flying > 0 {
		options = append(options, shardline.Behind(l.queue[l.flying-1].pending))
	}
	s := a.session
	p.pending = s.client.SendAsync(p.Channel, payload, options...)
	if l.flying++; !l.watched {
		l.watched = true
		s.tasks.Go(func() { l.watch(s) })
	}
}

// watch takes answers in order until no attempt is under way.
func (l *lane) watch(s *session) {
	a := l.actor
	a.mu.Lock()
	defer a.mu.Unlock()
	for l.flying > 0 {
		if wait, done := l.await(s, l.queue[0]); done && l.queue[0].Outcome == record.Saved {
			l.queue[0].pending = nil
			l.queue, l.flying, l.window = l.queue[1:], l.flying-1, l.window+1
		} else {
			l.recover(s, wait, done)
		}
		if a.session == s && !a.settled {
			l.fill()
		}
	}
	l.watched = false
}

// recover collects the answers behind a failed post, which end with it, and waits out the hints.
func (l *lane) recover(s *session, wait time.Duration, firstDone bool) {
	l.stalled = true
	if firstDone {
		wait = 0
	}
	for _, p := range l.queue[1:l.flying] {
		if hint, done := l.await(s, p); !done {
			wait = max(wait, hint)
		}
	}
	l.queue = slices.DeleteFunc(l.queue, func(p *post) bool { return p.Outcome != record.Unanswered })
	l.flying, l.window = 0, repeatWindow
	if wait > 0 {
		l.actor.mu.Unlock()
		_ = Sleep(s.ctx, wait)
		l.actor.mu.Lock()
	}
	l.stalled = false
}

// await notes the answer to a post's attempt. It lets go of the lock while it waits.
func (l *lane) await(s *session, p *post) (wait time.Duration, done bool) {
	a := l.actor
	a.mu.Unlock()
	ack, err := p.pending.Wait(context.Background())
	nowUS := a.clock().NowUS()
	a.mu.Lock()
	if a.settled {
		return 0, false
	}
	now := nowUS / 1000
	if now-a.clockAfterAbsence(p.began, now) > answerWithinMS {
		p.BadAnswers++
	}
	wait, again := Hint(err)
	_, refused := errors.AsType[*shardline.RefusedError](err)
	switch {
	case err == nil:
		a.noteAck(p, ack, nowUS)
	case s.ctx.Err() != nil:
		p.doubted = true
	case !again:
		a.fail("posting to %q: %v", p.Channel, err)
		p.Outcome = record.Refused
	case refused:
		p.noteRefusal(wait)
	default:
		p.Unknowns++
		p.doubted = true
	}
	return wait, p.Outcome != record.Unanswered
}

func (p *post) noteRefusal(hint time.Duration) {
	if p.Refusals++; hint <= 0 {
		p.BadAnswers++
	}
	if !p.doubted {
		if p.key = ""; p.line.NoRetry {
			p.Outcome = record.Refused
		}
	}
}

func (a *actor) noteAck(p *post, ack shardline.Ack, nowUS int64) {
	a.progress++
	p.Outcome, p.Seq, p.Mark = record.Saved, ack.Seq, record.MarkOf(ack.ID, a.node.String(), p.key)
	p.Acked, p.Time = nowUS/1000, a.clock().Of(ack.ID.Time())
	p.Weak = len(slices.Compact(slices.Sorted(slices.Values(ack.SavedBy)))) < 2
	if p.Clock = a.clockAfterAbsence(p.Clock, p.Acked); p.Clock <= p.Acked {
		a.figures.Ack.Add(nowUS-p.Clock*1000, 1)
	}
}
