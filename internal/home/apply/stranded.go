package apply

import (
	"slices"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/expiry"
	"github.com/shardline/shardline/internal/proto/feature"
	"github.com/shardline/shardline/internal/proto/wire"
)

// A post is stranded if it was saved in a history that a force has left behind.

// SendAgain returns the send that made a stranded post, or nil if that has expired or has been deleted.
// It has the post's first ID, key and salt, so it is saved once at most, and a tombstone that comes later still covers it.
func (j Judge) SendAgain(channel string, post chain.Record) (*wire.Content, error) {
	if !post.Kind().HasText() || post.Erased() || post.ID().Stamp() < j.Cutoff.In(channel) {
		return nil, nil
	}
	name := NameOfRecord(channel, post)
	for _, under := range []Name{name, {User: name.User}} {
		known, err := j.Tombstones(under)
		if err != nil || slices.ContainsFunc(known, func(t Tombstone) bool { return t.CoversUnder(post, j.Cutoff) }) {
			return nil, err
		}
	}
	sender, salt, first := post.Sender(), post.Salt(), post.FirstID()
	return &wire.Content{
		Kind: post.Kind(), Channel: channel, User: name.User, Key: name.Key, Sender: sender[:], Salt: salt[:], Payload: post.Payload(),
		FirstId: first[:], Level: feature.FirstIDLevel,
	}, nil
}

// CoversUnder is Covers for a tombstone that a prefix's retention may have passed. That has freed its key, so the same
// text under it is a new post.
func (t Tombstone) CoversUnder(record chain.Record, cutoff expiry.Cutoff) bool {
	freed := t.Expires() && t.Stamp() < cutoff.In(t.Channel) && t.Stamp() < record.FirstID().Stamp()
	return !freed && t.Covers(record)
}
