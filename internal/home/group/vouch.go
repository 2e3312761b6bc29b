package group

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"sync"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/marks"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/home/store"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/expiry"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// A holder vouches for a copy if it has the same history, and every message of that copy. That takes a link of its own:
//
//	copy's bridge: vouch
//	holder:        an empty verdict, once a quorum has confirmed it current
//	copy's bridge: a page of its marks
//	holder:        a verdict, and so on

var errUnique = errors.New("it may have messages that the holders lack")

// gatherVouchers returns how many holders vouch for a leftover. It fails with errUnique if one will not, and with another error if one cannot say.
func (h *Host) gatherVouchers(ctx context.Context, s *store.Store, m *netmap.Map, shard uint32, held replica.Copy) (vouchers int, failures error) {
	view, err := s.ViewOf(shard)
	if err != nil {
		return 0, err
	}
	defer view.Close()
	question := &savepb.Vouch{Epoch: m.Shards[shard].Epoch, MayExpire: math.MaxUint64}
	if held.Epoch > question.Epoch {
		return 0, errUnique
	} else if held.Epoch < question.Epoch {
		if more, err := s.HasMoreThanHeads(shard, held.Index); more || err != nil {
			return 0, cmp.Or(err, errUnique)
		}
	}
	if isBackup(held) {
		// It may have been restored to undo a retention that was too short.
		mayExpire := apply.CutoffOf(view.Progress).Or(h.cutoffByMap(shard))
		question.MayExpire, question.OwnMayExpire = uint64(mayExpire.All), mayExpire.Bytes()
	}
	witnessed := h.witness.Of(shard)
	commits := []marks.Mark{h.config.Mark(shard), {Epoch: witnessed.Epoch, Term: witnessed.Term, Index: witnessed.Index}}
	logged, err := s.LoggedHeads(shard, append(commits, h.termsOf(shard)...))
	if err != nil {
		return 0, err
	}
	return h.askHolders(ctx, m, shard, question, func() pages { return pages(view.MarksAfter).followedBy(logged) })
}

// followedBy returns pages that can be gone through once.
func (next pages) followedBy(more []*savepb.Mark) pages {
	ended := false
	return func(after string) ([]*savepb.Mark, error) {
		if !ended {
			if page, err := next(after); err != nil || len(page) > 0 {
				return page, err
			}
		}
		page := more[:min(len(more), store.MarksPerPage)]
		ended, more = true, more[len(page):]
		return page, nil
	}
}

// askHolders shows each of a shard's other holders a copy's marks, and returns what gatherVouchers does.
func (h *Host) askHolders(ctx context.Context, m *netmap.Map, shard uint32, question *savepb.Vouch, marks func() pages) (vouchers int, failures error) {
	var asked sync.WaitGroup
	var mu sync.Mutex
	for _, holder := range m.Seated(shard) {
		if holder.Key == h.self {
			continue
		}
		asked.Go(func() {
			err := h.askToVouch(ctx, holder, shard, question, marks())
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				failures = errors.Join(failures, fmt.Errorf("%s: %w", holder.Name, err))
			} else {
				vouchers++
			}
		})
	}
	asked.Wait()
	return vouchers, failures
}

func (h *Host) askToVouch(ctx context.Context, holder *netmap.Bridge, shard uint32, question *savepb.Vouch, marks pages) error {
	return h.withVoucher(ctx, holder, shard, question, func(st stream) error {
		return marks.each(func(page []*savepb.Mark) error {
			channel, err := st.askVerdict(marksPacket(page))
			if channel != "" {
				return fmt.Errorf("%w, as in channel %.80q", errUnique, wire.ShownName(channel))
			}
			return err
		})
	})
}

func (h *Host) withVoucher(ctx context.Context, holder *netmap.Bridge, shard uint32, question *savepb.Vouch, ask func(stream) error) error {
	l, err := h.links.dial(ctx, holder.Address, holder.Key)
	if err != nil {
		return err
	}
	defer l.Close()
	defer context.AfterFunc(ctx, l.Close)()
	st := stream{link: l, of: shard, until: ctx}
	if _, err := st.askVerdict(&savepb.Packet{Kind: &savepb.Packet_Vouch{Vouch: question}}); err != nil {
		return err
	}
	return ask(st)
}

func marksPacket(marks []*savepb.Mark) *savepb.Packet {
	return &savepb.Packet{Kind: &savepb.Packet_Marks{Marks: &savepb.Marks{Marks: marks}}}
}

// askVerdict returns a channel of which the holder lacks something, or "".
func (st stream) askVerdict(question *savepb.Packet) (string, error) {
	if err := st.send(question); err != nil {
		return "", err
	}
	answer, err := st.receive()
	if err != nil {
		return "", err
	} else if _, isVerdict := answer.Kind.(*savepb.Packet_Verdict); !isVerdict {
		return "", errors.New("the answer is no verdict")
	}
	return answer.GetVerdict(), nil
}

// vouch is the holder's end. Whatever fails only closes the link, which proves nothing.
func (h *Host) vouch(l *link.Link, shard uint32, question *savepb.Vouch) {
	s := h.seat(shard)
	if s == nil {
		return
	} else if question.Sifts {
		h.answerQuestions(l, shard, question)
		return
	}
	defer context.AfterFunc(s.ctx, l.Close)()
	if _, problem := s.await(s.ctx, 0, upkeepConfirmTime); problem != nil {
		return
	}
	var packet *savepb.Packet
	for t, err := s.over(l), error(nil); err == nil; packet, err = t.receive() {
		verdict := new(savepb.Packet_Verdict)
		problem := s.read(question.Epoch, func() (err error) {
			verdict.Verdict, err = s.disk.Lacks(packet.GetMarks().GetMarks(), expiry.Of(question.MayExpire, question.OwnMayExpire))
			return err
		})
		if problem != nil || t.send(&savepb.Packet{Kind: verdict}) != nil {
			return
		}
	}
}
