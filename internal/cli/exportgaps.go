package cli

import (
	"context"
	"fmt"
	"slices"

	"github.com/shardline/shardline"
)

// channelRuns lets an export do without the first messages of a channel that has its own retention, and no later ones.
// An export goes by time, so it comes late to a busy prefix's oldest messages, however fast its output is.
type channelRuns struct {
	// last has each channel's last exported message.
	last map[string]shardline.ID
	// skipped is the latest message that has expired ahead of the export.
	skipped shardline.ID
	gap     error
	heads   func(channels []string) ([]shardline.Head, error)
	// expiredAfter reports whether the message that follows an ID has expired.
	expiredAfter func(channel string, id shardline.ID) (bool, error)
}

func newChannelRuns(ctx context.Context, peer *shardline.Peer) channelRuns {
	return channelRuns{
		heads: func(channels []string) ([]shardline.Head, error) { return peer.Heads(ctx, channels) },
		expiredAfter: func(channel string, id shardline.ID) (bool, error) {
			history := peer.History(ctx, shardline.Query{Channel: channel, After: id, Limit: 1})
			for _, err := range history.Messages() {
				if err != nil {
					return false, err
				}
			}
			return history.End().ExpiredThrough > id.Seq(), nil
		},
	}
}

func errGap(channel string, after shardline.ID) error {
	return fmt.Errorf("the export is cut short, since retention has overtaken it in channel %q, after #%d; give it a faster output, or raise that retention", channel, after.Seq())
}

func (r *channelRuns) note(m shardline.Message) error {
	if r.last == nil {
		r.last = map[string]shardline.ID{}
	}
	if last, begun := r.last[m.Channel]; begun && m.Seq != last.Seq()+1 && r.gap == nil {
		r.gap = errGap(m.Channel, last)
	}
	r.last[m.Channel] = m.ID
	return r.expiredGap()
}

// expiredGap needs a notice of expiry, which may come later. A record of a kind that this release does not show leaves a gap too.
func (r *channelRuns) expiredGap() error {
	if r.skipped.IsZero() {
		return nil
	}
	return r.gap
}

func (r *channelRuns) skip(through shardline.ID) {
	if through.Compare(r.skipped) > 0 {
		r.skipped = through
	}
}

// checkEnds finds a gap that no later message has shown.
func (r *channelRuns) checkEnds() error {
	if err := r.expiredGap(); err != nil {
		return err
	}
	var earlier []string
	for channel, last := range r.last {
		if last.Compare(r.skipped) < 0 {
			earlier = append(earlier, channel)
		}
	}
	for channels := range slices.Chunk(earlier, headsAtOnce) {
		heads, err := r.heads(channels)
		if err != nil {
			return err
		}
		for _, head := range heads {
			last := r.last[head.Channel]
			if head.Seq <= last.Seq() {
				continue
			}
			if expired, err := r.expiredAfter(head.Channel, last); err != nil {
				return err
			} else if expired {
				return errGap(head.Channel, last)
			}
		}
	}
	return nil
}
