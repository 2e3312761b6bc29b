package group

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/home/store"
	"github.com/shardline/shardline/internal/home/stranded"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// A copy that lacks values of state borrows them, over a link for merges or that of a following backup:
//
//	borrower: the writes that it has without their text, or how far it has trimmed some state logs
//	lender:   those writes, or the current values among the trimmed ones and how far it has trimmed itself
//
// An empty question has a leader compare the seats' trims.

var errCannotLend = errors.New("its release lends no values")

func (st stream) askForLoan(epoch uint32, question *savepb.Loan) (*savepb.Loan, error) {
	if err := st.send(&savepb.Packet{Kind: &savepb.Packet_Merge{Merge: &savepb.Merge{Epoch: epoch, Loan: question}}}); err != nil {
		return nil, err
	}
	answer, err := st.receive()
	if err == nil && answer.GetMerge().GetLoan() == nil {
		err = errCannotLend
	}
	return answer.GetMerge().GetLoan(), err
}

// lend answers for any copy that the bridge has. Only a seat that is cleared and current can say which values have not ended.
func (h *Host) lend(from *store.Store, shard, epoch uint32, question *savepb.Loan) (*savepb.Loan, error) {
	s := h.seat(shard)
	if len(question.Trims) == 0 {
		if s != nil && len(question.Wanted) == 0 {
			signal(s.values.due)
		}
		wanted := decodePlaces(question.Wanted)
		values, err := from.LendValues(shard, wanted)
		return &savepb.Loan{Values: encodeValues(h.withStranded(shard, wanted, values))}, err
	}
	if s == nil {
		return nil, notSeated(shard)
	}
	theirs := decodePlaces(question.Trims)
	current, further, err := s.compareTrims(epoch, theirs)
	return &savepb.Loan{Values: encodeValues(current), Trims: encodePlaces(append(s.values.takeTrimmed(theirs), further...))}, err
}

// withStranded adds those of the wanted values that a sifting has kept. It looks only at the first posts, since a recovery serves for more.
func (h *Host) withStranded(shard uint32, wanted []store.Post, values []store.OldValue) []store.OldValue {
	const mostBytes = 8 << 20
	if len(values) == len(wanted) {
		return values
	}
	posts, _ := h.sifter.Files(shard).Page(stranded.Place{}, mostBytes) // The sifter reports a file that cannot be read.
	for _, post := range posts {
		if len(values) < store.ValuesPerLoan && wire.IsStateLog(post.Channel) && !post.Record.Erased() &&
			slices.Contains(wanted, store.Post{Channel: post.Channel, ID: post.Record.ID()}) {
			values = append(values, store.OldValue{Log: post.Channel, Record: post.Record})
		}
	}
	return values
}

// lender is another bridge, which is dialled when it is first asked, and asked no more once that has failed.
type lender struct {
	*netmap.Bridge
	isSeat  bool
	stream  stream
	hangUp  func()
	failure error
}

// lenders are all the other bridges, since one that has lost its seat may still have its copy.
type lenders struct {
	seat *seat
	ctx  context.Context
	all  []*lender
}

func (s *seat) openLenders(ctx context.Context) lenders {
	l, others := lenders{seat: s, ctx: ctx}, s.others()
	for _, bridge := range s.host.netmap.Load().Bridges {
		if bridge.Key != s.host.self {
			isSeat := slices.ContainsFunc(others, func(other *netmap.Bridge) bool { return other.Key == bridge.Key })
			l.all = append(l.all, &lender{Bridge: &bridge, isSeat: isSeat})
		}
	}
	return l
}

func (l lenders) close() {
	for _, one := range l.all {
		if one.hangUp != nil {
			one.hangUp()
		}
	}
}

// ask returns nil after a failure.
func (l lenders) ask(one *lender, question *savepb.Loan) (answer *savepb.Loan) {
	if one.hangUp == nil && one.failure == nil {
		dialled, err := l.seat.host.links.dial(l.ctx, one.Address, one.Key)
		if one.failure = err; err != nil {
			return nil
		}
		stop := context.AfterFunc(l.ctx, dialled.Close)
		one.stream, one.hangUp = stream{link: dialled, of: l.seat.shard, until: l.ctx}, func() { stop(); dialled.Close() }
	}
	if one.failure == nil {
		answer, one.failure = one.stream.askForLoan(l.seat.disk.Epoch(), question)
	}
	return answer
}

// borrow is a store.Borrow.
func (l lenders) borrow(wanted []store.Post) []store.OldValue {
	offers := make([][]store.OldValue, len(l.all))
	var asking sync.WaitGroup
	for i, one := range l.all {
		asking.Go(func() { offers[i] = decodeValues(l.ask(one, &savepb.Loan{Wanted: encodePlaces(wanted)}).GetValues()) })
	}
	asking.Wait()
	return append(slices.Concat(offers...), l.seat.host.withStranded(l.seat.shard, wanted, nil)...)
}

// unheardSeats fails if a seat may have a value that it has not lent.
func (l lenders) unheardSeats() error { return l.failuresOfSeats(nil) }

// unreachedSeats is unheardSeats, but for those that would lend nothing on a second try either.
func (l lenders) unreachedSeats() error { return l.failuresOfSeats(errCannotLend) }

func (l lenders) failuresOfSeats(except error) (failures error) {
	for _, one := range l.all {
		if one.isSeat && one.failure != nil && !errors.Is(one.failure, except) {
			failures = errors.Join(failures, fmt.Errorf("%s has yet to say which values it has: %w", one.Name, one.failure))
		}
	}
	return failures
}

func encodePlaces(all []store.Post) (encoded []*savepb.LogPlace) {
	for _, place := range all {
		encoded = append(encoded, &savepb.LogPlace{Log: []byte(place.Channel), Id: place.ID[:]})
	}
	return encoded
}

// decodePlaces leaves out what is garbled or past the longest answer.
func decodePlaces(encoded []*savepb.LogPlace) (all []store.Post) {
	for _, place := range encoded[:min(len(encoded), 2*store.MarksPerPage)] {
		if len(place.Log) <= chain.MaxNameBytes+1 {
			all = append(all, store.Post{Channel: string(place.Log), ID: chain.IDFromBytes(place.Id)})
		}
	}
	return all
}

func encodeValues(all []store.OldValue) (encoded []*savepb.LogPlace) {
	for _, value := range all {
		encoded = append(encoded, &savepb.LogPlace{Log: []byte(value.Log), Record: value.Record})
	}
	return encoded
}

// decodeValues leaves out what is garbled.
func decodeValues(encoded []*savepb.LogPlace) (all []store.OldValue) {
	for _, value := range encoded {
		if record, err := chain.NextRecord(value.Record); err == nil {
			all = append(all, store.OldValue{Log: string(value.Log), Record: slices.Clone(record)})
		}
	}
	return all
}
