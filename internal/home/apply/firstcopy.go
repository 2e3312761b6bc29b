package apply

import (
	"crypto/sha256"
	"slices"

	"github.com/shardline/shardline/internal/proto/chain"
)

// A deleted message may have been the retry of a post that a force had lost. A later restore can bring back that
// first copy, which has another stamp, and a salt of another date.

// Clue is a short hash of what both copies share, which narrows the search. Only a trace from a forced shard has one.
type Clue [4]byte

// clueOffset is its place in a trace's sender, past the ID that an alias has there.
const clueOffset = len(chain.ID{})

// ClueTo returns a post's.
func ClueTo(channel string, post chain.Record) Clue {
	sender := post.Sender()
	sum := sha256.Sum256(slices.Concat(sender[:], []byte{byte(len(channel))}, []byte(channel), post.Key()))
	return Clue(sum[:])
}

// Clue returns a trace's, or zero.
func (t Tombstone) Clue() Clue {
	sender := t.Message.Sender()
	return Clue(sender[clueOffset:])
}

// TracesRetryOf reports whether a trace was left by the deletion of a later epoch's copy of a post that has its text.
// It can hash that text over a thousand times, so their clues should match.
func (t Tombstone) TracesRetryOf(post chain.Record) bool {
	if post.FirstID().Epoch() >= t.Message.ID().Epoch() {
		return false
	}
	retry := chain.Fields{Kind: post.Kind(), ID: t.Message.ID(), Sender: post.Sender(), User: string(post.User()), Key: string(post.Key()), Payload: post.Payload()}
	for retry.Salt = range chain.Redated(post.Salt(), t.Stamp()) {
		if t.Traces(chain.AppendRecord(nil, retry)) {
			return true
		}
	}
	return false
}
