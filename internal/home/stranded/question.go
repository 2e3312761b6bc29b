package stranded

import (
	"bytes"
	"crypto/sha256"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/expiry"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Question asks a holder about the post, without its text.
func (p Post) Question() *savepb.PostQuestion {
	sum := sha256.Sum256(p.Record.Payload())
	// A message that was given up is asked about as it was before, so that another text under its key does not pass for it.
	wasDue := p.Standing == givenUp && p.Record.ID().Seq() > 0 && !wire.IsStateLog(p.Channel)
	return &savepb.PostQuestion{
		Channel: p.Channel, Erased: chain.AppendErased(nil, p.Record), PayloadHash: sum[:], Due: p.Due() || wasDue,
		Clears: keyed.IsClearing(p.Record), Replaced: p.Record.Erased() && p.Standing != givenUp,
	}
}

// Holder answers from one seat's records.
type Holder struct {
	Find func(apply.Name) (chain.Record, error)
	// Outdates reports whether a write to a state log would change nothing any more.
	Outdates func(log string, write chain.Record, clears bool) (bool, error)
	// Erased reports whether an erasure of its user covers a post.
	Erased func(chain.Record) (bool, error)
	// Misses reports whether one of the seat's erased writes should have its value.
	Misses  func(log string, write chain.ID) (bool, error)
	Cutoff  expiry.Cutoff
	Horizon chain.Stamp
}

// Has says yes if the post has expired, or once it has read the same record, or the same payload under the same send key.
// The aliases lead from the IDs that a due post has had to the one that it has here, so that either deletes it.
func (h Holder) Has(q *savepb.PostQuestion) (_ bool, aliases []apply.Tombstone, _ error) {
	asked, err := chain.NextRecord(q.Erased)
	if err != nil {
		return false, nil, err
	} else if wire.IsStateLog(q.Channel) {
		return h.hasWrite(q, asked)
	} else if asked.ID().Stamp() < h.Cutoff.In(q.Channel) {
		return true, nil, nil
	}
	if asked.ID().Seq() > 0 {
		own, err := h.Find(apply.Name{Channel: q.Channel, ID: asked.ID()})
		if err != nil || own != nil && bytes.Equal(chain.AppendErased(nil, own), asked) {
			return err == nil, nil, err
		}
	}
	own, err := h.Find(apply.NameOfRecord(q.Channel, asked))
	if err != nil {
		return false, nil, err
	} else if own == nil || own.ID().Stamp() < h.Cutoff.In(q.Channel) || !isRetry(q, asked, own) {
		return h.hasErased(q, asked)
	} else if !q.Due {
		return true, nil, nil
	}
	return true, apply.AliasesOf(q.Channel, asked, own.ID()), nil
}

// hasErased returns what outlasts a due post. Only a holder knows the history by which an erasure reaches a rival's.
func (h Holder) hasErased(q *savepb.PostQuestion, asked chain.Record) (bool, []apply.Tombstone, error) {
	if erased, err := h.Erased(asked); !erased || err != nil || !q.Due {
		return erased && err == nil, nil, err
	}
	return true, []apply.Tombstone{apply.NewTombstone(q.Channel, asked, nil)}, nil
}

// isRetry reports whether the record under a post's send key is another attempt at it.
func isRetry(q *savepb.PostQuestion, asked, own chain.Record) bool {
	if own.Kind() != asked.Kind() {
		return false
	} else if own.Erased() {
		// Another device's retry cannot be told from another text. No recovery could save either, and only a due post gets the operator's eye.
		return !q.Due || Post{Record: own}.digest() == Post{Record: asked}.digest()
	}
	sum := sha256.Sum256(own.Payload())
	return bytes.Equal(sum[:], q.PayloadHash)
}

// hasWrite says yes once it has read another attempt at that write or a later write, or if the entry has gone. It says yes to any
// write without a value. If it lacks the send key of a due one, it returns what holds that key.
func (h Holder) hasWrite(q *savepb.PostQuestion, asked chain.Record) (outdated bool, held []apply.Tombstone, err error) {
	own, err := h.Find(apply.NameOfRecord(q.Channel, asked))
	if own != nil && own.Erased() && !q.Replaced {
		// The asker may have the last copy of that value.
		if missing, err := h.Misses(q.Channel, own.ID()); missing || err != nil {
			return false, nil, err
		}
	}
	switch retried := own != nil && isRetry(q, asked, own); {
	case err != nil:
	case retried && q.Due && !q.Replaced && keyed.NamesExpired(q.Channel, own, h.Cutoff):
		// The value may have ended here with an ID that its message has outlived.
		outdated, err = h.Outdates(q.Channel, own, q.Clears)
	case retried || q.Replaced:
		outdated = true
	default:
		outdated, err = h.Outdates(q.Channel, asked, q.Clears)
	}
	if err != nil || !outdated {
		return false, nil, err
	} else if own == nil && q.Due && asked.ID().Stamp() >= h.Horizon {
		held = append(held, apply.HoldKeyOf(q.Channel, asked))
	}
	return true, held, nil
}
