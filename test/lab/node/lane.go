package node

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/lab/record"
	"github.com/shardline/shardline/test/lab/trace"
)

const (
	// answerWithinMS is how long one attempt may go unanswered, by the promise.
	answerWithinMS = 13_000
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
	// turnedAway is whether pending has been refused.
	turnedAway bool
	began      int64
}

// lane is one sender's unsettled posts in one channel, in order. Its actor's lock guards it.
type lane struct {
	actor *actor
	queue []*post
	// flying is how many posts at the front of the queue have an attempt under way.
	flying, window int
	// watched is set while a goroutine awaits answers.
	watched bool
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
	case l.flying == len(l.queue)-1:
		l.attemptNext()
	case l.queue[len(l.queue)-2].turnedAway:
		l.offerBehind(p, l.queue[len(l.queue)-2])
	}
}

// offerBehind hands over a post that is due behind a refused one. The product must refuse it too,
// and nothing but that answer may move its clock.
func (l *lane) offerBehind(p, refused *post) {
	l.attempt(p, refused)
	_, err := p.pending.Wait(context.Background())
	if refusal, ok := errors.AsType[*shardline.RefusedError](err); ok {
		if p.noteRefusal(refusal.RetryAfter); p.Outcome == record.Refused {
			l.queue = l.queue[:len(l.queue)-1]
		}
	} else {
		l.actor.fail("a post to %q behind a refused one came to: %v", p.Channel, err)
	}
}

// resume starts a lane again in a new session.
func (l *lane) resume() {
	l.flying, l.window = 0, resumeWindow
	l.fill()
}

func (l *lane) fill() {
	for l.flying < min(len(l.queue), l.window) {
		l.attemptNext()
	}
}

func (l *lane) attemptNext() {
	var ahead *post
	if l.flying > 0 {
		ahead = l.queue[l.flying-1]
	}
	l.attempt(l.queue[l.flying], ahead)
	if l.flying++; !l.watched {
		s := l.actor.session
		l.watched = true
		s.tasks.Go(func() { l.watch(s) })
	}
}

func (l *lane) attempt(p, ahead *post) {
	a := l.actor
	payload := trace.Payload(a.cast.Seed, uint64(p.line.Post), p.line.Bytes)
	if p.began = a.clock().Now(); p.turnedAway {
		p.Clock = p.began
	}
	if p.Clock = a.clockAfterAbsence(p.Clock, p.began); !p.doubted {
		key := keyFor(p.line.Post, p.Clock, payload)
		key.Absentee = len(a.Absences) > 0
		p.key, p.Tried = key.String(), p.began
	}
	var behind *shardline.Pending
	if ahead != nil {
		behind = ahead.pending
	}
	p.pending, p.turnedAway = a.session.client.send(p.Channel, p.key, payload, behind), false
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
	if firstDone {
		wait = 0
	}
	// Posts that fall due meanwhile join the attempts under way.
	for i := 1; i < l.flying; i++ {
		if hint, done := l.await(s, l.queue[i]); !done {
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
	if p.turnedAway = true; !p.doubted {
		p.key = ""
	}
	if p.line.NoRetry && !p.doubted {
		p.Outcome = record.Refused
	}
}

func (a *actor) noteAck(p *post, ack shardline.Ack, nowUS int64) {
	a.progress++
	p.Outcome, p.Seq, p.Mark = record.Saved, ack.Seq, record.MarkOf(ack.ID, a.node.String(), p.key)
	p.Acked, p.Time = nowUS/1000, a.clock().Of(ack.ID.Time())
	p.Weak = len(slices.Compact(slices.Sorted(slices.Values(ack.SavedBy)))) < 2
	if p.Clock = a.clockAfterAbsence(p.Clock, p.Acked); p.Clock <= p.Acked {
		a.figures.AddAck(p.Clock, nowUS-p.Clock*1000)
	}
}
