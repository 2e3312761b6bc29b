package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"

	"github.com/shardline/shardline"
)

const headsAtOnce = 500

// deletionCounts finds how many of each channel's expired messages were deletions, so that an import keeps its count of posts.
// A nil one does nothing.
type deletionCounts struct {
	ctx  context.Context
	peer *shardline.Peer
	// exported has nil for a channel that is whole.
	exported map[string]*exportedPart
	// shortened are the others.
	shortened []string
}

type exportedPart struct {
	last      shardline.ID
	deletions uint64
}

func (p *exportedPart) add(m shardline.Message) {
	if p.last = m.ID; !m.Deletes.IsZero() {
		p.deletions++
	}
}

func newDeletionCounts(ctx context.Context, peer *shardline.Peer) *deletionCounts {
	return &deletionCounts{ctx: ctx, peer: peer, exported: map[string]*exportedPart{}}
}

func (d *deletionCounts) note(m shardline.Message) {
	if d == nil {
		return
	}
	part, known := d.exported[m.Channel]
	if !known {
		if m.Seq > 1 {
			part, d.shortened = new(exportedPart), append(d.shortened, m.Channel)
		}
		d.exported[m.Channel] = part
	}
	if part != nil {
		part.add(m)
	}
}

func (d *deletionCounts) print(out io.Writer) error {
	if d == nil {
		return nil
	}
	for channels := range slices.Chunk(d.shortened, headsAtOnce) {
		heads, err := d.peer.Heads(d.ctx, channels)
		if err != nil {
			return err
		}
		for _, head := range heads {
			expired, err := d.expiredBefore(head)
			if err == nil && expired > 0 {
				err = json.NewEncoder(out).Encode(map[string]any{"channel": head.Channel, "expired_deletions": expired})
			}
			if err != nil {
				return err
			}
		}
	}
	return d.printExpiredChannels(out)
}

// printExpiredChannels leaves out those whose last messages have expired since they were exported.
func (d *deletionCounts) printExpiredChannels(out io.Writer) error {
	for head, err := range d.peer.ExpiredChannels(d.ctx) {
		if _, isExported := d.exported[head.Channel]; err == nil && !isExported {
			err = json.NewEncoder(out).Encode(map[string]any{"channel": head.Channel, "expired": head.Seq, "expired_deletions": head.Seq - head.Posts})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (d *deletionCounts) expiredBefore(head shardline.Head) (uint64, error) {
	part, all := d.exported[head.Channel], head.Seq-head.Posts
	if all > part.deletions && head.Seq > part.last.Seq() {
		// The head also counts those that came too late for the export.
		late := shardline.Query{Channel: head.Channel, After: part.last, Limit: int(head.Seq - part.last.Seq())}
		for m, err := range d.peer.History(d.ctx, late).Messages() {
			if err != nil {
				return 0, err
			}
			part.add(m)
		}
	}
	if head.Seq < part.last.Seq() {
		return 0, fmt.Errorf("channel %q has lost messages meanwhile; run it again", head.Channel)
	}
	return all - min(all, part.deletions), nil
}
