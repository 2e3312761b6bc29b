// Package listening keeps the channels whose signals or online counts a peer wants, across links. It does no IO.
package listening

import (
	"time"

	"github.com/shardline/shardline/internal/base/ordered"
	"github.com/shardline/shardline/internal/peer/renewal"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// reviewEvery paces the looks at channels that have no answer.
	reviewEvery = renewal.AskAgain
	// answerTime without a first answer stalls a channel.
	answerTime = 5 * time.Second
)

// Unanswered is what a peer makes of silence about signals.
var Unanswered = wire.Problemf(wire.Code_CODE_UNAVAILABLE, "the bridges give no answer about signals: they are busy, out of reach or older than 0.9.0")

// Sender is how a list reaches its bridge.
type Sender interface {
	Send(link wire.LinkID, message wire.Message)
}

// List is all that a peer's listeners have asked for. Each has its own numbers on the link, and so its own first answers.
type List struct {
	renewal.Judge

	sender     Sender
	link       wire.LinkID
	channels   ordered.Map[uint64, *channel]
	lastNumber uint64
	unanswered ordered.Map[*channel, *channel]
	reviewAt   time.Duration
}

// NewList returns an empty list.
func NewList(sender Sender) *List {
	return &List{sender: sender, reviewAt: wire.Never}
}

// SetBridge takes a new primary link, or zero when there is none.
func (l *List) SetBridge(now time.Duration, link wire.LinkID) {
	l.link = link
	l.ask(now, l.channels.Values())
}

// Resume follows a time in which nobody read or asked. A stall that no reader has had begins its count anew.
func (l *List) Resume(now time.Duration) {
	for c := range l.unanswered.All {
		if c.askedAt, l.reviewAt = now, min(l.reviewAt, now+reviewEvery); c.untoldProblem != nil && c.untoldProblem.Problem == Unanswered {
			c.stalled, c.untoldProblem = false, nil
		}
	}
}

func (l *List) ask(now time.Duration, channels []*channel) {
	request := &wire.Listen{}
	for _, c := range channels {
		if l.unanswered.Get(c) == nil {
			c.askedAt = now
		}
		c.appealed, l.reviewAt = false, min(l.reviewAt, now+reviewEvery)
		l.unanswered.Put(c, c)
		online := c.listener.online
		request.Adds = append(request.Adds, &wire.Listening{Channel: c.name, Number: c.number, Signals: !online, Online: online})
	}
	if l.link != 0 && len(channels) > 0 {
		l.sender.Send(l.link, request)
	}
}

func (l *List) drop(channels []*channel) {
	request := &wire.Listen{}
	for _, c := range channels {
		l.channels.Delete(c.number)
		l.unanswered.Delete(c)
		delete(c.listener.channels, c.name)
		request.Drops = append(request.Drops, c.number)
	}
	if l.link != 0 && len(channels) > 0 {
		l.sender.Send(l.link, request)
	}
}

// Receive takes news from the primary link.
func (l *List) Receive(now time.Duration, heard *wire.Heard) {
	var ended []*channel
	for _, news := range heard.Boards {
		c := l.channels.Get(news.Number)
		switch {
		case c == nil:
		case news.Problem == nil:
			l.unanswered.Delete(c)
			c.take(now, news)
		case l.takeRefusal(now, c, news.Problem):
			ended = append(ended, c)
		}
	}
	l.drop(ended)
}

func (l *List) takeRefusal(now time.Duration, c *channel, refusal *wire.Problem) (ended bool) {
	final, stall := l.TakeRefusal(now, &c.denials, c.name, refusal)
	if final {
		c.end(refusal)
		return true
	}
	if stall != nil {
		c.setStall(stall)
	}
	c.appealed, l.reviewAt = true, min(l.reviewAt, now+reviewEvery)
	l.unanswered.Put(c, c)
	return false
}

// EndAll ends every channel, since the bridges have shut the peer out.
func (l *List) EndAll(problem *wire.Problem) {
	var ended []*channel
	for c := range l.channels.All {
		c.end(problem)
		ended = append(ended, c)
	}
	l.drop(ended)
}

// Tick stalls the channels that have no answer, and asks again for those whose denials were not final.
func (l *List) Tick(now time.Duration) {
	if now < l.reviewAt {
		return
	}
	l.reviewAt = wire.Never
	var again []*channel
	for c := range l.unanswered.All {
		switch {
		case c.appealed:
			again = append(again, c)
		case now-c.askedAt >= answerTime:
			c.setStall(Unanswered)
		default:
			l.reviewAt = now + reviewEvery
		}
	}
	l.ask(now, again)
}

// Deadline returns when Tick is next due.
func (l *List) Deadline() time.Duration { return l.reviewAt }
