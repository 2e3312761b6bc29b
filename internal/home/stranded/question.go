package stranded

import (
	"bytes"
	"crypto/sha256"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Question asks a holder about the post, without its text.
func (p Post) Question() *savepb.PostQuestion {
	sum := sha256.Sum256(p.Record.Payload())
	return &savepb.PostQuestion{Channel: p.Channel, Erased: chain.AppendErased(nil, p.Record), PayloadHash: sum[:], Due: p.Due(), Clears: keyed.IsClearing(p.Record)}
}

// Holder answers from one seat's records.
type Holder struct {
	Find func(apply.Name) (chain.Record, error)
	// Outdates reports whether a write to a state log would change nothing any more.
	Outdates func(log string, write chain.Record, clears bool) (bool, error)
	Cutoff   chain.Stamp
}

// Has says yes if the post has expired, or once it has read the same record, or the same payload under the same send key.
// Of a write, it says yes once it has read the record of that value or a later one, or if the entry has gone.
// The aliases lead from the IDs that a due post has had to the one that it has here, so that either deletes it.
func (h Holder) Has(q *savepb.PostQuestion) (_ bool, aliases []apply.Tombstone, _ error) {
	asked, err := chain.NextRecord(q.Erased)
	if err != nil {
		return false, nil, err
	} else if wire.IsStateLog(q.Channel) {
		outdated, err := h.Outdates(q.Channel, asked, q.Clears)
		return outdated, nil, err
	} else if asked.ID().Stamp() < h.Cutoff {
		return true, nil, nil
	}
	if asked.ID().Seq() > 0 {
		own, err := h.Find(apply.Name{Channel: q.Channel, ID: asked.ID()})
		if err != nil || own != nil && bytes.Equal(chain.AppendErased(nil, own), asked) {
			return err == nil, nil, err
		}
	}
	own, err := h.Find(apply.NameOfRecord(q.Channel, asked))
	if err != nil || own == nil || own.ID().Stamp() < h.Cutoff || own.Kind() != asked.Kind() {
		return false, nil, err
	}
	if own.Erased() {
		return Post{Record: own}.digest() == Post{Record: asked}.digest(), nil, nil
	} else if sum := sha256.Sum256(own.Payload()); !bytes.Equal(sum[:], q.PayloadHash) {
		return false, nil, nil
	} else if !q.Due {
		return true, nil, nil
	}
	return true, apply.AliasesOf(q.Channel, asked, own.ID()), nil
}
