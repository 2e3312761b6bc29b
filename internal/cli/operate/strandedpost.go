package operate

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// StrandedPost is a post that some bridge has kept, and what the shard's leader has said of it.
// Its text stays with the bridge, since a long partition can strand more than the operator's machine holds.
type StrandedPost struct {
	Channel, User string
	FirstID       chain.ID
	// Doubtful is set if it was only logged, and may never have been saved.
	Doubtful bool
	Verdict  wire.Recovered_Verdict

	sendKey, payload digest
	listedIn         *strandedPage
}

type digest [16]byte

func digestOf(parts ...[]byte) digest {
	hash := sha256.New()
	for _, part := range parts {
		hash.Write(binary.BigEndian.AppendUint32(nil, uint32(len(part))))
		hash.Write(part)
	}
	return digest(hash.Sum(nil))
}

// postName stays the same while a bridge learns more about the post.
type postName struct {
	firstID          chain.ID
	sendKey, payload digest
}

func (p StrandedPost) name() postName { return postName{p.FirstID, p.sendKey, p.payload} }

func parseStranded(listed *wire.Stranded) (StrandedPost, error) {
	record, err := chain.NextRecord(listed.Record)
	if err = cmp.Or(err, chain.CheckChannel(wire.ChannelOf(listed.Channel))); err != nil {
		return StrandedPost{}, err
	}
	return StrandedPost{
		// A string of the frame would keep all of that in memory.
		Channel: strings.Clone(listed.Channel), User: string(record.User()), FirstID: record.FirstID(), Doubtful: listed.Doubtful,
		sendKey: digestOf([]byte(listed.Channel), record.User(), record.Key()), payload: digestOf(record.Payload()),
	}, nil
}

// Returns reports whether a recovery saves the post, if the operator has vouched for the given users.
func (p StrandedPost) Returns(also []string) bool {
	if p.Verdict != wire.Recovered_VERDICT_MISSING && p.Verdict != wire.Recovered_VERDICT_REVOKED {
		return false
	}
	return p.Verdict == wire.Recovered_VERDICT_MISSING && !p.Doubtful || slices.Contains(also, p.User)
}

func (p StrandedPost) settled() bool { return p.Verdict == wire.Recovered_VERDICT_SETTLED }

// distinct returns each missing post once, by first ID. Of several under one send key only one can be saved:
// the earliest of those that are not doubtful, or else the earliest.
func distinct(all []StrandedPost) (posts []StrandedPost) {
	all = slices.SortedStableFunc(slices.Values(all), byFirstID)
	payloads := map[digest][]digest{}
	for _, doubtful := range []bool{false, true} {
		for _, post := range all {
			name := post.sendKey
			if post.Doubtful != doubtful || post.settled() || slices.Contains(payloads[name], post.payload) {
				continue
			}
			if len(payloads[name]) > 0 {
				post.Verdict = wire.Recovered_VERDICT_KEY_TAKEN
			}
			posts, payloads[name] = append(posts, post), append(payloads[name], post.payload)
		}
	}
	slices.SortStableFunc(posts, byFirstID)
	return posts
}

func byFirstID(a, b StrandedPost) int {
	return cmp.Or(bytes.Compare(a.FirstID[:], b.FirstID[:]), strings.Compare(a.Channel, b.Channel))
}
