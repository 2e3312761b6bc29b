package operate

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/bridge/banfile"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/peer"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// revocationsALink are saved well within the time that a guest's link lasts.
const revocationsALink = 100

// Revoke voids the grants that a user has been issued until now, with the folder's issuer key. It returns the
// latest iat that is void, which is later than now if the backend's clock is ahead of this machine's.
func (n *Network) Revoke(ctx context.Context, user string, extent access.Extent, lifetime time.Duration) (_ *wire.Revoked, through time.Time, _ error) {
	began := time.Now()
	for through = began; ; {
		revoked, err := n.revokeThrough(ctx, user, extent, through, lifetime, func(issuedMs int64) bool {
			// Only the grants from before the call count, or the clocks would outrun every attempt.
			return time.UnixMilli(issuedMs).Add(-time.Since(began)).Unix() > through.Unix()
		})
		if !errors.Is(err, peer.ErrOutdated) {
			return revoked, through.Truncate(time.Second), err
		}
		through = time.UnixMilli(revoked.IssuedMs)
	}
}

func (n *Network) revokeThrough(
	ctx context.Context, user string, extent access.Extent, through time.Time, lifetime time.Duration, outdated func(issuedMs int64) bool,
) (*wire.Revoked, error) {
	issuer, err := n.issuer()
	if err = errors.Join(err, chain.CheckName("user name", user)); err != nil {
		return nil, err
	}
	token, err := access.RevokeByAnyClock(issuer, user, extent, through, lifetime)
	if err != nil {
		return nil, err
	}
	endpoint, err := link.NewEndpoint(identity.Generate(), nil)
	if err != nil {
		return nil, err
	}
	revoked, err := peer.Revoke(ctx, endpoint, n.Map, token, outdated)
	if len(revoked.SavedBy) == 0 {
		return nil, err
	}
	// One that has failed is in force too, wherever it has reached.
	if unnoted := n.unlessReadOnly(n.noteRevocation(token, through)); unnoted != nil && !errors.Is(err, peer.ErrOutdated) {
		err = errors.Join(err, fmt.Errorf("%d bridges have the revocation, but this folder cannot keep it for a restore: %w", len(revoked.SavedBy), unnoted))
	}
	return revoked, err
}

// noteRevocation keeps a copy beside the folder's map, in the form in which a bridge keeps one beside its own.
func (n *Network) noteRevocation(token string, at time.Time) error {
	ban, err := access.ParseRevocation(token, n.Map, at)
	if err != nil {
		return err
	}
	return n.revocations().Add([]*wire.Ban{access.Final(ban)})
}

func (n *Network) revocations() banfile.File { return banfile.Beside(filepath.Join(n.Dir, MapFile)) }

func (n *Network) checkRevocations() error {
	lines, err := n.revocations().DamagedLines()
	for _, line := range lines {
		err = errors.Join(err, fmt.Errorf("line %d of %s is damaged: restore the file, or copy it from a bridge's host, or delete the line and revoke its user again",
			line, n.revocations().Path))
	}
	return err
}

// RepeatRevocations has a bridge save all that were made from this folder, which a restored disk on a new host may lack.
func (n *Network) RepeatRevocations(ctx context.Context, to netmap.Bridge) error {
	bans, err := n.revocations().Read()
	// One that is about to end may have by the bridge's clock. One of nobody, of one date or of a dropped issuer is from a bridge that shares the file.
	bans = slices.DeleteFunc(bans, func(ban *wire.Ban) bool {
		return ban.User == "" || ban.Exact || !access.Counts(ban, n.Map.Issuers) ||
			ban.UntilMs != 0 && ban.UntilMs < time.Now().Add(time.Second).UnixMilli()
	})
	if err != nil || len(bans) == 0 {
		return err
	}
	key, err := n.networkKey()
	if err != nil {
		return err
	}
	// The issuer comes first, since bridges before 0.8.2 take no revocation that the network's key has signed.
	issuer, err := n.issuer()
	if err != nil || !slices.Contains(n.Map.Issuers, identity.Of(issuer)) {
		issuer = key
	}
	endpoint, err := link.NewEndpoint(identity.Generate(), nil)
	if err != nil {
		return err
	}
	for some := range slices.Chunk(bans, revocationsALink) {
		tokens, receipts := make([]string, len(some)), make([]*wire.BanReceipt, len(some))
		for i, ban := range some {
			if tokens[i], err = access.SignBan(issuer, ban); err != nil {
				return err
			}
			ban.Issuer = identity.Of(issuer).Public()
			receipts[i] = access.SignReceipt(n.Map.Network, "", key, ban)
		}
		if err := peer.Deposit(ctx, endpoint, n.Map, to, tokens, receipts...); err != nil {
			return err
		}
	}
	return nil
}
