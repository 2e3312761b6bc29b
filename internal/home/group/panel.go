package group

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/home/store"
	"github.com/shardline/shardline/internal/home/stranded"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// A bridge asks each holder about the posts of an idle copy over a link of its own:
//
//	copy's bridge: a vouch that sifts
//	holder:        no answers, once a quorum has confirmed it current
//	copy's bridge: questions
//	holder:        an answer to each, and so on
//
// Whatever fails at the holder only closes the link, which is no answer.

const (
	// lastHolderTime is how long enough holders wait for the rest.
	lastHolderTime = 250 * time.Millisecond
	// checkLasts is how long a survivor's reading of all its tables stands in for another.
	checkLasts = 10 * time.Minute
)

// panel is the holders of one shard that answer. It calls them when it is first asked. It belongs to one goroutine.
type panel struct {
	host   *Host
	ctx    context.Context
	netmap *netmap.Map
	shard  uint32
	// alone is set if one holder's word is enough, as for a seat that is about to refill from there.
	alone bool

	members []answerer
	hangUp  context.CancelFunc
	askedAt time.Time
	// failure stands for good, so that a shard that is down costs one wait.
	failure error
}

type answerer func(*savepb.Questions) (*savepb.Answers, error)

func (p *panel) needed() int {
	if p.alone {
		return 1
	}
	return netmap.Seats - 1
}

func (p *panel) close() {
	if p.members = nil; p.hangUp != nil {
		p.hangUp()
	}
}

// convene also calls anew if the holders may have given an idle link up.
func (p *panel) convene() error {
	if p.failure != nil || p.members != nil && time.Since(p.askedAt) < stallTime/2 {
		return p.failure
	}
	p.close()
	ctx, hangUp := context.WithCancel(p.ctx)
	type result struct {
		member answerer
		err    error
	}
	holders := p.netmap.Seated(p.shard)
	results := make(chan result, len(holders))
	for _, holder := range holders {
		go func() {
			member, err := p.call(ctx, holder)
			if err != nil {
				err = fmt.Errorf("%s: %w", holder.Name, err)
			}
			results <- result{member, err}
		}()
	}
	var failures error
	var enough <-chan time.Time
	for left := len(holders); left > 0 && (!p.alone || len(p.members) == 0); left-- {
		select {
		case r := <-results:
			if failures = errors.Join(failures, r.err); r.err == nil {
				p.members = append(p.members, r.member)
			}
		case <-enough:
			left = 0
		}
		if len(p.members) == p.needed() {
			enough = time.After(lastHolderTime)
		}
	}
	p.hangUp, p.askedAt = hangUp, time.Now()
	return p.checkEnough(failures)
}

func (p *panel) checkEnough(failures error) error {
	if len(p.members) < p.needed() {
		p.failure = errors.Join(fmt.Errorf("%d of the holders of shard %d answer", len(p.members), p.shard), failures)
	}
	return p.failure
}

// call leaves the link open until ctx ends.
func (p *panel) call(ctx context.Context, holder *netmap.Bridge) (answerer, error) {
	opening := &savepb.Vouch{Epoch: p.netmap.Shards[p.shard].Epoch, Sifts: true, Alone: p.alone}
	if holder.Key == p.host.self && p.alone {
		return nil, errors.New("the copy is its own")
	} else if holder.Key == p.host.self {
		return p.host.answererOf(p.shard, opening)
	}
	l, err := p.host.links.dial(ctx, holder.Address, holder.Key)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, l.Close)
	st := stream{link: l, of: p.shard, until: ctx}
	ask := func(question *savepb.Packet) (*savepb.Answers, error) {
		if err := st.send(question); err != nil {
			return nil, err
		}
		answer, err := st.receive()
		if err == nil && answer.GetAnswers() == nil {
			return nil, errors.New("its release is too old to answer")
		}
		return answer.GetAnswers(), err
	}
	_, err = ask(&savepb.Packet{Kind: &savepb.Packet_Vouch{Vouch: opening}})
	return func(q *savepb.Questions) (*savepb.Answers, error) {
		return ask(&savepb.Packet{Kind: &savepb.Packet_Questions{Questions: q}})
	}, err
}

// ask says of each question whether enough holders have said yes.
func (p *panel) ask(q *savepb.Questions) ([]bool, error) {
	if err := p.convene(); err != nil {
		return nil, err
	}
	held := make([]bool, len(q.Posts)+len(q.Heads))
	answers, failures := make([][]bool, len(p.members)), make([]error, len(p.members))
	var asked sync.WaitGroup
	for i, member := range p.members {
		asked.Go(func() {
			if answer, err := member(q); err != nil || len(answer.Held) != len(held) {
				p.members[i], failures[i] = nil, err
			} else {
				answers[i] = answer.Held
			}
		})
	}
	asked.Wait()
	p.members, p.askedAt = slices.DeleteFunc(p.members, func(m answerer) bool { return m == nil }), time.Now()
	if err := p.checkEnough(errors.Join(failures...)); err != nil {
		return nil, err
	}
	for i := range held {
		yeses := 0
		for _, answer := range answers {
			if answer != nil && answer[i] {
				yeses++
			}
		}
		held[i] = yeses >= p.needed()
	}
	return held, nil
}

func (p *panel) holdsPosts(posts []stranded.Post) ([]bool, error) {
	q := new(savepb.Questions)
	for _, post := range posts {
		q.Posts = append(q.Posts, post.Question())
	}
	return p.ask(q)
}

func (p *panel) holdsHeads(heads []*savepb.Mark) ([]bool, error) {
	return p.ask(&savepb.Questions{Heads: heads})
}

// founding is when a seat began an epoch, as a force's survivor.
type founding struct {
	seat  *seat
	epoch uint32
	at    time.Time
}

// answerQuestions is the holder's end of a link.
func (h *Host) answerQuestions(l *link.Link, shard uint32, opening *savepb.Vouch) {
	defer context.AfterFunc(h.ctx, l.Close)()
	answer, err := h.answererOf(shard, opening)
	st := stream{link: l, of: shard, until: h.ctx}
	for answers := new(savepb.Answers); err == nil && st.send(&savepb.Packet{Kind: &savepb.Packet_Answers{Answers: answers}}) == nil; {
		var packet *savepb.Packet
		if packet, err = st.receive(); err == nil {
			answers, err = answer(packet.GetQuestions())
		}
	}
}

// answererOf returns this bridge's seat, once that is known to be current. A survivor cannot have a quorum before another seat
// has refilled, but needs none: the epoch has begun with its copy.
func (h *Host) answererOf(shard uint32, opening *savepb.Vouch) (answerer, error) {
	s := h.seat(shard)
	if s == nil {
		return nil, notSeated(shard)
	}
	last, _ := h.sifter.foundings.Load(shard)
	if founded, _ := last.(founding); opening.Alone && founded.seat == s && founded.epoch == opening.Epoch {
		return func(q *savepb.Questions) (*savepb.Answers, error) {
			if _, ok := s.enter(); !ok {
				return nil, notSeated(shard)
			}
			defer s.users.Done()
			answers, err := s.holds(q, time.Since(founded.at) < checkLasts)
			if s.disk.Epoch() != opening.Epoch {
				return nil, errors.New("the epoch has ended")
			}
			return answers, err
		}, nil
	}
	if _, problem := s.await(s.ctx, 0, upkeepConfirmTime); problem != nil {
		return nil, problem
	}
	return func(q *savepb.Questions) (answers *savepb.Answers, _ error) {
		if problem := s.read(opening.Epoch, func() (err error) { answers, err = s.holds(q, false); return err }); problem != nil {
			return nil, problem
		}
		return answers, nil
	}, nil
}

func (s *seat) holder() stranded.Holder {
	misses := func(log string, write chain.ID) (bool, error) {
		return s.disk.Misses(s.ctx, store.Post{Channel: log, ID: write})
	}
	return stranded.Holder{Find: s.disk.Find, Erased: s.disk.Erased, Outdates: s.outdates, Misses: misses, Cutoff: s.disk.Cutoff(), Horizon: s.disk.Horizon()}
}

// holds says yes to a head only if the seat has just read all its records.
func (s *seat) holds(q *savepb.Questions, justChecked bool) (*savepb.Answers, error) {
	answers := new(savepb.Answers)
	holder := s.holder()
	var aliases []apply.Tombstone
	for _, post := range q.GetPosts() {
		held, some, err := holder.Has(post)
		if err != nil {
			return nil, err
		}
		answers.Held, aliases = append(answers.Held, held), append(aliases, some...)
	}
	for _, head := range q.GetHeads() {
		held, err := s.disk.HasHead(head)
		if err != nil {
			return nil, err
		}
		answers.Held = append(answers.Held, held && justChecked)
	}
	if len(aliases) == 0 {
		return answers, nil
	}
	return answers, errors.Join(s.store.Deletions(s.shard).Add(aliases...), s.store.Sync())
}
