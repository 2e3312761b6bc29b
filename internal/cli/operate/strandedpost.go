package operate

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// StrandedPost is a post that some bridge has kept, and what the shard's leader has said of it.
type StrandedPost struct {
	Channel string
	Record  chain.Record
	// Doubtful is set if it was only logged, and may never have been saved.
	Doubtful bool
	Verdict  wire.Recovered_Verdict
}

func parseStranded(listed *wire.Stranded) (StrandedPost, error) {
	record, err := chain.NextRecord(listed.Record)
	return StrandedPost{Channel: listed.Channel, Record: record, Doubtful: listed.Doubtful}, cmp.Or(err, chain.CheckChannel(wire.ChannelOf(listed.Channel)))
}

// User returns the post's author.
func (p StrandedPost) User() string { return string(p.Record.User()) }

// Returns reports whether a recovery saves the post, if the operator has vouched for the given users.
func (p StrandedPost) Returns(also []string) bool {
	if p.Verdict != wire.Recovered_VERDICT_MISSING && p.Verdict != wire.Recovered_VERDICT_REVOKED {
		return false
	}
	return p.Verdict == wire.Recovered_VERDICT_MISSING && !p.Doubtful || slices.Contains(also, p.User())
}

func (p StrandedPost) settled() bool { return p.Verdict == wire.Recovered_VERDICT_SETTLED }

// distinct returns each missing post once, by first ID. Of several under one send key only one can be saved:
// the earliest of those that are not doubtful, or else the earliest.
func distinct(all []StrandedPost) (posts []StrandedPost) {
	all = slices.SortedStableFunc(slices.Values(all), byFirstID)
	type sendKey struct{ channel, user, key string }
	payloads := map[sendKey][][]byte{}
	for _, doubtful := range []bool{false, true} {
		for _, post := range all {
			name := sendKey{post.Channel, post.User(), string(post.Record.Key())}
			same := func(payload []byte) bool { return bytes.Equal(payload, post.Record.Payload()) }
			if post.Doubtful != doubtful || post.settled() || slices.ContainsFunc(payloads[name], same) {
				continue
			}
			if len(payloads[name]) > 0 {
				post.Verdict = wire.Recovered_VERDICT_KEY_TAKEN
			}
			posts, payloads[name] = append(posts, post), append(payloads[name], post.Record.Payload())
		}
	}
	slices.SortStableFunc(posts, byFirstID)
	return posts
}

func byFirstID(a, b StrandedPost) int {
	one, other := a.Record.FirstID(), b.Record.FirstID()
	return cmp.Or(bytes.Compare(one[:], other[:]), strings.Compare(a.Channel, b.Channel))
}
