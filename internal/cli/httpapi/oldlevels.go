package httpapi

// A peer of 0.9.0 writes levels without the digest of their homes. They may be from a network that has since been
// exported and imported with other homes, where they would repeat or skip messages.

import (
	"context"
	"errors"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/proto/chain"
)

// resetLevelsFromBeforeAnImport gives each channel at such a level a position for which its home sends a reset.
func (b *bookmark) resetLevelsFromBeforeAnImport(ctx context.Context, peer *shardline.Peer) error {
	var oldest chain.Stamp
	for _, at := range b.used {
		for _, id := range at.ids {
			if oldest == 0 || id.Stamp() < oldest {
				oldest = max(id.Stamp(), 1)
			}
		}
	}
	if b.homes != 0 || oldest == 0 {
		return nil
	}
	if imported, err := importedSince(ctx, peer, b.channels, oldest); !imported {
		return err
	}
	for i, channel := range b.channels {
		if b.levels[i] != nil {
			b.levels[i], b.starts[i] = nil, new(shardline.AfterID(unsavedID(oldest, peer.Home(channel))))
		}
	}
	return nil
}

// unsavedID is of an epoch that no shard has reached. A home takes it for a mere time, or for lost if that precedes its import.
func unsavedID(stamp chain.Stamp, home int) shardline.ID {
	return chain.NewID(stamp, uint32(home), chain.MaxEpoch, chain.MaxSeq)
}

// importedSince goes by the first home to answer, since an import fills them all.
func importedSince(ctx context.Context, peer *shardline.Peer, channels []string, stamp chain.Stamp) (_ bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	byHome := map[int][]string{}
	for _, channel := range channels {
		home := peer.Home(channel)
		byHome[home] = append(byHome[home], channel)
	}
	type answer struct {
		imported bool
		err      error
	}
	answers := make(chan answer, len(byHome))
	for home, channels := range byHome {
		go func() {
			var a answer
			for _, channel := range channels {
				if a.imported, a.err = isLost(ctx, peer, channel, unsavedID(stamp, home)); !errors.As(a.err, new(*shardline.DeniedError)) {
					break
				}
			}
			answers <- a
		}()
	}
	for range byHome {
		if a := <-answers; a.err == nil {
			return a.imported, nil
		} else if !errors.As(a.err, new(*shardline.DeniedError)) {
			err = a.err
		}
	}
	return false, err
}

func isLost(ctx context.Context, peer *shardline.Peer, channel string, id shardline.ID) (bool, error) {
	history := peer.History(ctx, shardline.Query{Channel: channel, After: id, Limit: 1})
	for _, err := range history.Messages() {
		if err != nil {
			return false, err
		}
	}
	return history.End().Reset != nil, nil
}
