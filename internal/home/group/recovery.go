package group

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/shardline/shardline/internal/home/admit"
	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/store"
	"github.com/shardline/shardline/internal/home/stranded"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// recoveryLife is how long the attempts of one call of Save live.
	recoveryLife = 10 * time.Second
	// followerMergeTime keeps a holder that is down from holding a recovery up.
	followerMergeTime = 2 * time.Second
	// strandedPageBytes of records fit a frame, even if each is small and has a long channel's name beside it.
	strandedPageBytes = 256 << 10
)

// Recovery takes the steps of an operator's `network recover` in one epoch of a shard. Nothing is stored about it,
// since send keys and tombstones make every step safe to repeat.
type Recovery struct {
	host         *Host
	shard, epoch uint32
}

// Recovery returns one.
func (h *Host) Recovery(shard, epoch uint32) Recovery { return Recovery{h, shard, epoch} }

// Prepare merges the bridge's deletions with the leader's, and drops the stranded posts that are deleted or that the shard now has.
// The other holders get them too, if they answer, so that each knows a post's earlier IDs before it applies a write about one.
func (r Recovery) Prepare(ctx context.Context, leader *netmap.Bridge) error {
	if err := r.mergeWith(ctx, leader); err != nil {
		return fmt.Errorf("it cannot merge its deletions with the leader's: %w", err)
	}
	for _, holder := range r.host.netmap.Load().Seated(r.shard) {
		brief, cancel := context.WithTimeout(ctx, followerMergeTime)
		_ = r.mergeWith(brief, holder)
		cancel()
	}
	return r.host.sifter.AskAgain(ctx, r.shard)
}

// List returns a page of the bridge's stranded posts, and where the next begins, unless this one is empty.
func (r Recovery) List(from []byte) (posts []*wire.Stranded, next []byte, _ error) {
	var after stranded.Place
	copy(after[:], from)
	page, err := r.host.sifter.Files(r.shard).Page(after, strandedPageBytes)
	for _, post := range page {
		place := post.Place()
		posts, next = append(posts, &wire.Stranded{Channel: post.Channel, Record: post.Record, Doubtful: !post.Due()}), place[:]
	}
	return posts, next, err
}

// GiveUp erases the bridge's stranded posts.
func (r Recovery) GiveUp() error {
	count, err := r.host.sifter.Files(r.shard).GiveUp(r.epoch, func(stranded.Post) bool { return true })
	if count > 0 {
		r.host.config.Logger.Warn("gave stranded posts up, on the operator's order", "shard", r.shard, "count", count)
	}
	return err
}

func (r Recovery) mergeWith(ctx context.Context, leader *netmap.Bridge) error {
	if leader == nil {
		return errors.New("its map does not have the leader")
	} else if leader.Key == r.host.self {
		return nil
	}
	l, err := r.host.links.dial(ctx, leader.Address, leader.Key)
	if err != nil {
		return err
	}
	defer l.Close()
	defer context.AfterFunc(ctx, l.Close)()
	return r.host.withOpenStore(func(s *store.Store) error {
		_, err := merger{host: r.host, store: s, link: l}.merge(r.shard)
		return err
	})
}

// Judge says, at the shard's leader, what Save would do with each post.
func (r Recovery) Judge(ctx context.Context, posts []*wire.Stranded) (verdicts []wire.Recovered_Verdict, _ error) {
	s, _, err := r.lead(ctx)
	if err != nil {
		return nil, err
	}
	for _, post := range posts {
		_, verdict, err := r.judge(s, post)
		if err != nil {
			return verdicts, err
		}
		verdicts = append(verdicts, verdict)
	}
	return verdicts, nil
}

// Save has the shard's leader save the posts that the shard lacks. It returns a verdict for each that came before an error.
// It waits for each post before it offers the next, since the fair queue would reorder those of different users.
func (r Recovery) Save(ctx context.Context, posts []*wire.Stranded) (verdicts []wire.Recovered_Verdict, _ error) {
	s, now, err := r.lead(ctx)
	if err != nil {
		return nil, err
	}
	for _, post := range posts {
		send, verdict, err := r.judge(s, post)
		if verdict == wire.Recovered_VERDICT_MISSING {
			send.ExpiresMs = now.groupMs + recoveryLife.Milliseconds()
			verdict, err = r.save(s, send, post.Record)
		} else if verdict == wire.Recovered_VERDICT_SETTLED && r.hasRecovered(s, post) {
			verdict = wire.Recovered_VERDICT_SAVED
		}
		if err != nil {
			return verdicts, err
		}
		verdicts = append(verdicts, verdict)
	}
	return verdicts, nil
}

// hasRecovered reports whether an earlier call has saved a well-formed post. Its answer may have been lost with a leader.
func (r Recovery) hasRecovered(s *seat, post *wire.Stranded) (recovered bool) {
	record := chain.Record(post.Record)
	return s.read(r.epoch, func() error {
		kept, err := s.disk.Find(apply.NameOfRecord(post.Channel, record))
		recovered = kept != nil && kept.Displaced() && kept.FirstID() == record.FirstID()
		return err
	}) == nil && recovered
}

// lead returns the leader's seat, once its copy is current.
func (r Recovery) lead(ctx context.Context) (*seat, Confirmation, error) {
	s := r.host.seat(r.shard)
	if s == nil || !s.status().leads {
		return nil, Confirmation{}, unavailable("this bridge does not lead shard %d", r.shard)
	}
	now, problem := s.await(ctx, 0, confirmTime)
	if problem != nil {
		return nil, now, problem
	}
	return s, now, nil
}

// judge returns the send that saves a missing post again.
func (r Recovery) judge(s *seat, post *wire.Stranded) (send *wire.Content, verdict wire.Recovered_Verdict, _ error) {
	record, err := chain.NextRecord(post.Record)
	if err = cmp.Or(err, chain.CheckChannel(wire.ChannelOf(post.Channel))); err != nil {
		return nil, 0, wire.Problemf(wire.Code_CODE_INVALID, "a stranded post is malformed: %v", err)
	} else if r.host.netmap.Load().Home(post.Channel) != r.shard {
		return nil, 0, wire.Problemf(wire.Code_CODE_INVALID, "a stranded post is not of shard %d", r.shard)
	}
	var outcome apply.Outcome
	problem := s.read(r.epoch, func() error {
		if err := s.disk.RestoreValue(s.ctx, store.OldValue{Log: post.Channel, Record: record}); err != nil {
			return err
		}
		// The holders' own rule, or a post would be listed by nobody and yet be kept.
		asked := stranded.Post{Channel: post.Channel, Record: record, Standing: stranded.Saved}
		if held, _, err := s.holder().Has(asked.Question()); held || err != nil {
			return err
		}
		judge := apply.Judge{Find: s.disk.Find, Tombstones: s.disk.Tombstones, Cutoff: s.disk.Cutoff(), Epoch: r.epoch, Horizon: s.disk.Horizon()}
		if send, err = judge.SendAgain(post.Channel, record); send == nil || err != nil {
			return err
		}
		if send.Kind == wire.Kind_KIND_STATE {
			if send.Key, err = s.disk.KeyToRecover(post.Channel, record); send.Key == "" || err != nil {
				return err
			}
		}
		outcome, err = judge.UsedKey(send)
		return err
	})
	switch {
	case problem != nil:
		return nil, 0, problem
	case send == nil:
		return nil, wire.Recovered_VERDICT_SETTLED, nil
	case outcome.Decided() || send.Kind == wire.Kind_KIND_STATE && send.Key == "":
		return nil, wire.Recovered_VERDICT_KEY_TAKEN, nil
	}
	return send, wire.Recovered_VERDICT_MISSING, nil
}

func (r Recovery) save(s *seat, send *wire.Content, was chain.Record) (wire.Recovered_Verdict, error) {
	acks := make(chan *wire.Ack, 1)
	done := func(ack *wire.Ack) {
		if !ack.Held {
			acks <- ack
		}
	}
	if !s.request(admit.Request{Send: &wire.Send{Content: send, Epoch: r.epoch}, Paid: true, Done: done}) {
		return 0, notSeated(r.shard)
	}
	ack := <-acks
	switch problem := ack.Problem; {
	case problem == nil:
		aliases := apply.AliasesOf(send.Channel, was, chain.IDFromBytes(ack.Id))
		return wire.Recovered_VERDICT_SAVED, r.host.withOpenStore(func(s *store.Store) error { return s.Deletions(r.shard).Add(aliases...) })
	case problem.Code == wire.Code_CODE_KEY_REUSED || len(problem.Deleted) > 0:
		return wire.Recovered_VERDICT_KEY_TAKEN, nil
	case problem.Code == wire.Code_CODE_INVALID && send.Kind == wire.Kind_KIND_STATE:
		// Its message is still stranded, or a later write has just come.
		return wire.Recovered_VERDICT_MISSING, nil
	default:
		return 0, problem
	}
}
