package shardline

import "context"

// Revoked says where a revocation is.
type Revoked struct {
	// SavedBy names the bridges that have it on disk, which are at least two.
	SavedBy []string `json:"saved_by"`
	// Missed names the others. Each gets it before any later message.
	Missed []string `json:"missed,omitempty"`
}

// Revoke voids a user's grants at once. The token is a revocation that an issuer has signed, so the peer
// itself needs no right to this. A bad one gives a [*DeniedError]. After [ErrUnavailable] a shard may still serve
// the user, so repeat the call.
func (p *Peer) Revoke(ctx context.Context, token string) (Revoked, error) {
	answer, err := p.node.Revoke(ctx, token)
	return Revoked{SavedBy: answer.GetSavedBy(), Missed: answer.GetMissed()}, publicError(err)
}
