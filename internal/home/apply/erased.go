package apply

import (
	"errors"
	"iter"
	"slices"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

// EraseSends returns an entry's data without the text of the chosen posts, or nil if none is chosen. Applying it gives
// the same IDs and chain hashes, with those messages erased: whether a post is saved never depends on its text.
func EraseSends(data []byte, chosen func(*wire.Content) (bool, error)) ([]byte, error) {
	var batch savepb.Batch
	if err := batch.UnmarshalVTUnsafe(data); err != nil {
		return nil, err
	}
	before := len(batch.Erased)
	for i, encoded := range batch.Sends {
		post := new(wire.Content)
		if err := post.UnmarshalVTUnsafe(encoded); err != nil {
			return nil, err
		}
		if !post.Kind.HasText() || !wellFormed(post) || slices.Contains(batch.Erased[:before], uint32(i)) {
			continue
		}
		if erase, err := chosen(post); err != nil {
			return nil, err
		} else if erase {
			replaceSend(&batch, i, post, chain.AppendErased(nil, recordOfSend(post)))
		}
	}
	if len(batch.Erased) == before {
		return nil, nil
	}
	return savepb.Encode(&batch), nil
}

func recordOfSend(send *wire.Content) chain.Record {
	return chain.AppendRecord(nil, fieldsOf(send, chain.ID{}))
}

func replaceSend(batch *savepb.Batch, i int, post *wire.Content, erased chain.Record) {
	post.Payload, post.Salt = erased, make([]byte, chain.SaltBytes)
	batch.Sends[i], batch.Erased = savepb.Encode(post), append(batch.Erased, uint32(i))
}

// Blanked has the names of the posts that a purge of damaged data has overwritten without keeping the salt's tag.
type Blanked map[Name]bool

// Restore takes each of a purged log's batches in turn, and has it save the same messages as before. A blanked post
// becomes an erased one, which keeps its seq. A send behind one without a tag no longer asks for the salt that has gone.
func (b Blanked) Restore(batch *savepb.Batch, tombstones func(Name) ([]Tombstone, error)) error {
	for i, encoded := range batch.Sends {
		send := new(wire.Content)
		if send.UnmarshalVTUnsafe(slices.Clone(encoded)) != nil || !wellFormed(send) {
			continue
		}
		blanked := send.Kind.HasText() && chain.IsBlanked(send.Salt, send.Payload)
		if earlier := (Name{Channel: send.Channel, User: send.User, Key: send.Behind.GetKey()}); send.Behind != nil && b[earlier] {
			known, err := tombstones(earlier)
			if err != nil {
				return err
			}
			// A post that is blank itself keeps its place, since the IDs of later ones depend on that.
			// Expiry leaves no tombstone to check the salt by. A post is then kept, and a deletion, which destroys, is not.
			unchecked := len(known) == 0 && send.Kind.HasText()
			if unchecked || blanked || savedWithSalt(known, send.Behind.Salt, chain.Stamp(batch.Stamp)) {
				send.Behind.Salt = make([]byte, chain.SaltBytes)
				batch.Sends[i] = savepb.Encode(send)
			}
		}
		delete(b, NameOf(send))
		if blanked {
			erased := chain.EraseBlanked(recordOfSend(send))
			b[NameOf(send)] = erased.LacksSaltTag()
			replaceSend(batch, i, send, erased)
		}
	}
	return nil
}

// savedWithSalt reports whether a blanked post's tombstones prove that it had been saved with a salt when an entry was logged.
// If not, a send that names the salt may have failed behind a repeat of that post, and its sender have been told so.
func savedWithSalt(known []Tombstone, salt []byte, logged chain.Stamp) bool {
	// Messages are stamped a little later than their entry.
	const slackMs = 1000
	return slices.ContainsFunc(known, func(t Tombstone) bool {
		return t.Message.HasSalt(salt) && t.Stamp().UnixMilli() <= logged.UnixMilli()+slackMs
	})
}

func fieldsOf(send *wire.Content, id chain.ID) chain.Fields {
	return chain.Fields{
		Kind: send.Kind, ID: id, Sender: identity.Key(send.Sender), User: send.User, Key: send.Key,
		Salt: [chain.SaltBytes]byte(send.Salt), Payload: send.Payload, FirstID: chain.IDFromBytes(send.FirstId),
	}
}

// appendSend appends the record of a send, which EraseSends may have erased.
func appendSend(dst []byte, send *wire.Content, id chain.ID, erased bool) ([]byte, error) {
	if !erased {
		return chain.AppendRecord(dst, fieldsOf(send, id)), nil
	}
	record, err := chain.NextRecord(send.Payload)
	if err != nil || !record.Erased() {
		return nil, errors.New("an erased send is garbled")
	}
	return chain.AppendWithID(dst, record, id), nil
}

// LoggedRecords yields the channel of each of an entry's sends, and the record that it would make, without an ID.
// It passes over what is garbled.
func LoggedRecords(data []byte) iter.Seq2[string, chain.Record] {
	return func(yield func(string, chain.Record) bool) {
		batch, _ := decodeBatch(data)
		for i, encoded := range batch.GetSends() {
			send, err := decodeSend(encoded)
			if err != nil || !wellFormed(send) {
				continue
			}
			record, err := appendSend(nil, send, chain.ID{}, slices.Contains(batch.Erased, uint32(i)))
			if err == nil && !yield(send.Channel, record) {
				return
			}
		}
	}
}
