package admit

import (
	"github.com/shardline/shardline/internal/proto/expiry"
	"github.com/shardline/shardline/internal/proto/wire"
)

// checkOutlived turns away the repeat of a post whose key may be free only because the post has expired. The sender's map
// cannot tell that, since a retention may have come or gone in its absence. A cutoff never goes back.
func checkOutlived(send *wire.Send, cutoff expiry.Cutoff) *wire.Problem {
	if send.DoubtedMs <= 0 || cutoff.In(send.Content.Channel).UnixMilli() <= max(send.DoubtedMs-wire.DoubtSlack.Milliseconds(), 0) {
		return nil
	}
	outlived := wire.Problemf(wire.Code_CODE_INVALID, "the post may have been saved and have expired since, so repeating it could publish it twice")
	outlived.Outlived = true
	return outlived
}
