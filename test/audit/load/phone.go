package load

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/audit/phone"
	"github.com/shardline/shardline/test/audit/record"
)

// maxPage is the most that the TypeScript client reads at once.
const maxPage = 10_000

// Phone is a peer of the TypeScript client.
type Phone struct {
	*Peer
	config phone.Config
	// ownCursors has the app store its cursors itself, instead of rebuilding its view from the client's storage.
	ownCursors bool
	process    atomic.Pointer[phone.Process]
	// kept is the app's last grant, which outlives its process.
	kept atomic.Pointer[string]
}

// OpenPhone starts a phone. Even and odd indexes take the two ways to exactly-once that docs/javascript.md gives.
func OpenPhone(name, user string, index int, config phone.Config, out *record.Writer) (*Phone, error) {
	config.Notify = func(n phone.Notice) {
		out.Write(record.Entry{Notice: &record.Notice{
			Peer: name, Channel: n.Channel, Key: n.Key, At: record.TimeOf(time.UnixMilli(n.Ms)), Hint: time.Duration(n.HintMs) * time.Millisecond,
		}})
	}
	p := &Phone{config: config, ownCursors: index%2 == 1}
	p.Peer = &Peer{Name: name, User: user, client: p}
	return p, p.start()
}

func (p *Phone) start() error {
	config := p.config
	config.Grant = p.grantOfOneLife()
	process, err := phone.Start(config)
	p.process.Store(cmp.Or(process, p.process.Load()))
	return err
}

// grantOfOneLife starts a process on the kept grant if the backend gives none. The client stores no grant,
// so a restart would otherwise begin a lapse before the recorded one.
func (p *Phone) grantOfOneLife() GrantFunc {
	var asked atomic.Bool
	return func(ctx context.Context, identity string) (string, error) {
		first := !asked.Swap(true)
		token, err := p.config.Grant(ctx, identity)
		if err == nil {
			p.kept.Store(&token)
		} else if kept := p.kept.Load(); first && kept != nil {
			return *kept, nil
		}
		return token, err
	}
}

// Close ends the process.
func (p *Phone) Close() error {
	if err := p.process.Load().Kill(); err != nil {
		return fmt.Errorf("%s ended by itself: %w", p.Name, err)
	}
	return nil
}

// Cut begins or ends a time in which the phone reaches nobody.
func (p *Phone) Cut(cut bool) error {
	return ask(p.process.Load(), phone.Request{"kind": "cut", "cut": cut}, func(reply) {})(context.Background())
}

// Crash kills a phone in the middle of a burst of posts, and starts it again after a time.
func (l *Load) Crash(p *Phone, after, lasts time.Duration) error {
	defer l.Out.Note(record.Window{Kind: record.Away, Peers: []string{p.Name}})()
	l.Burst(p.Peer, l.Channels[0], 100)
	time.Sleep(after)
	defer l.Out.Note(record.Window{Kind: record.Killed, Peers: []string{p.Name}, Links: []string{p.process.Load().Link()}})()
	if err := p.Close(); err != nil {
		return err
	}
	time.Sleep(lasts)
	return p.start()
}

// Suspend freezes a phone for a time, as its system does with an app in the background.
func (l *Load) Suspend(p *Phone, lasts time.Duration) error {
	defer l.Out.Note(record.Window{Kind: record.Away, Peers: []string{p.Name}})()
	err := p.process.Load().Signal(syscall.SIGSTOP)
	time.Sleep(lasts)
	return errors.Join(err, p.process.Load().Signal(syscall.SIGCONT))
}

// reply is any line from the phone.
type reply struct {
	line
	Kind, Code, Detail string
	RetryAfterMs       float64
	SavedBy            []string
	Messages           []phoneMessage
	Pages              []page
}

type page struct {
	Channel        string
	Messages       []phoneMessage
	More           bool
	Head           record.Message
	CompleteUntil  int64
	ExpiredThrough uint64
	Reset          *shardline.Cursor
}

type phoneMessage struct {
	line
	Ms float64
}

// message takes the exact time from the ID, if the client's is within its millisecond.
func (m phoneMessage) message() record.Message {
	m.Time = time.UnixMicro(int64(m.Ms * 1000))
	if id, _ := shardline.ParseID(m.ID); id.Time().Sub(m.Time).Abs() < time.Millisecond {
		m.Time = id.Time()
	}
	return m.line.message()
}

// ask hands take every reply but a failure, until one is "done".
func ask(process *phone.Process, request phone.Request, take func(reply)) (wait func(context.Context) error) {
	return process.Ask(request, func(text []byte) (bool, error) {
		var r reply
		if err := json.Unmarshal(text, &r); err != nil {
			return true, err
		}
		if r.Kind != "failed" {
			take(r)
			return r.Kind == "done", nil
		}
		return true, r.failure()
	})
}

func (r reply) failure() *problem {
	hint := time.Duration(r.RetryAfterMs * float64(time.Millisecond))
	if r.Code == "overloaded" {
		return &problem{record.Refused, hint, r.Detail}
	}
	// Only overload promises a hint.
	return &problem{cmp.Or(record.Outcome(r.Code), record.Broken), max(hint, time.Millisecond), r.Detail}
}

func (p *Phone) send(ctx context.Context, post *record.Post, payload []byte, attempt *record.Attempt) error {
	return p.pipeline()(post, payload)(ctx, attempt)
}

// pipeline keeps to one process, so that a post after a restart cannot overtake one that was never stored.
func (p *Phone) pipeline() launcher {
	process := p.process.Load()
	return func(post *record.Post, payload []byte) awaiter {
		var last reply
		wait := ask(process, phone.Request{"kind": "send", "channel": post.Channel, "key": post.Key, "payload": payload}, func(r reply) { last = r })
		return func(ctx context.Context, attempt *record.Attempt) error {
			err := wait(ctx)
			attempt.Patient, attempt.ID, attempt.Seq, attempt.SavedBy = true, last.ID, last.Seq, last.SavedBy
			if errors.Is(err, phone.ErrGone) && last.Kind == "queued" {
				return &problem{record.Queued, 0, err.Error()}
			}
			return err
		}
	}
}

func (p *Phone) read(ctx context.Context, request phone.Request) (pages []page, err error) {
	request["kind"] = "history"
	err = ask(p.process.Load(), request, func(r reply) { pages = r.Pages })(ctx)
	return pages, err
}

// history first narrows the query to what the client can ask: whole milliseconds, and one page.
func (p *Phone) history(ctx context.Context, query *record.Query) error {
	const ms = record.Time(time.Millisecond)
	query.Since, query.Until, query.Limit = query.Since/ms*ms, query.Until/ms*ms, cmp.Or(query.Limit, maxPage)
	request := phone.Request{
		"channels": []string{query.Channel}, "after": query.After, "before": query.Before,
		"since": query.Since / ms, "until": query.Until / ms, "limit": query.Limit, "from": "oldest",
	}
	if query.Descending {
		request["from"] = "newest"
	}
	pages, err := p.read(ctx, request)
	for _, page := range pages {
		for _, m := range page.Messages {
			query.Messages = append(query.Messages, m.message())
		}
		query.More, query.CompleteUntil, query.ExpiredThrough = page.More, record.Time(page.CompleteUntil)*ms, page.ExpiredThrough
		query.ResetTo = seqOf(page.Reset)
	}
	if query.Descending {
		slices.Reverse(query.Messages)
	}
	return err
}

func (p *Phone) heads(ctx context.Context, heads *record.Heads) error {
	pages, err := p.read(ctx, phone.Request{"channels": heads.Channels, "limit": 0})
	for _, page := range pages {
		page.Head.Channel = page.Channel
		heads.Heads = append(heads.Heads, page.Head)
	}
	return err
}

// follow serves one subscriber, from the start, for the life of a process.
func (p *Phone) follow(ctx context.Context, s *subscriber) error {
	cursors := s.cursors
	if cursors == nil {
		cursors = map[string]shardline.Cursor{}
	}
	request := phone.Request{"kind": "follow", "channels": s.Channels}
	if p.ownCursors {
		own := map[string]shardline.Cursor{}
		for _, channel := range s.Channels {
			own[channel] = cursors[channel]
		}
		request["cursors"] = own
	}
	s.take(record.EventReady, line{Cursors: cursors}, record.Message{})
	process := p.process.Load()
	err := ask(process, request, func(r reply) {
		switch r.Kind {
		case "messages":
			for _, m := range r.Messages {
				s.take(record.EventMessage, line{}, m.message())
			}
		case "caught-up":
			s.take(record.EventCaughtUp, r.line, record.Message{})
		default:
			s.take(r.Kind, r.line, record.Message{})
		}
	})(ctx)
	if errors.Is(err, phone.ErrGone) {
		s.torn = process.Link()
	}
	return err
}
