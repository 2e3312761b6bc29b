package operate

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/keyfile"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
)

var errNoIssuer = errors.New("not the key of an issuer in the map")

func (n *Network) issuerPath() string { return filepath.Join(n.Dir, IssuerKeyFile) }

func (n *Network) issuer() (ed25519.PrivateKey, error) {
	key, err := keyfile.Read(n.issuerPath())
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("%w: copy it back, or make another with `shardline key` and name that with `shardline network set --issuer`", err)
	case err == nil && !slices.Contains(n.Map.Issuers, identity.Of(key)):
		return nil, fmt.Errorf("%s is %w", n.issuerPath(), errNoIssuer)
	}
	return key, err
}

// Grant issues a grant with the folder's issuer key.
func (n *Network) Grant(user string, grant access.Grant, lifetime time.Duration) (string, error) {
	issuer, err := n.issuer()
	if err != nil {
		return "", err
	}
	return access.Issue(issuer, user, grant, time.Now(), lifetime)
}

// changeWithNewIssuer is for a folder whose key no bridge trusts, because the old one was lost or two folders have each
// dropped the other's. Such a folder cannot inspect the bridges, so it first only adds its key, which can undo no other
// change. The edit itself then gets every check.
func (n *Network) changeWithNewIssuer(ctx context.Context, edit Edit, say func(string)) error {
	key, err := keyfile.Read(n.issuerPath())
	if err != nil {
		return err
	}
	own := identity.Of(key)
	switch wanted, err := n.Preview(nil, edit); {
	case len(n.Map.Issuers) > 0 && n.Map.EverTrusted(own):
		// It may have been dropped because it had leaked.
		return fmt.Errorf("nothing was changed: %s is %w any more, so put the current one or a new one in its place", n.issuerPath(), errNoIssuer)
	case err != nil:
		return err
	case !slices.Contains(wanted.Issuers, own):
		return fmt.Errorf("nothing was changed: %s is %w, so first name it with `shardline network set --issuer`", n.issuerPath(), errNoIssuer)
	}
	draft, err := n.Preview(nil, func(m *netmap.Map) error { m.Issuers = append(m.Issuers, own); return nil })
	if err != nil {
		return err
	}
	say("first adding this folder's key to the issuers")
	if err := n.announce(ctx, draft, say); err != nil {
		return err
	}
	if err := n.Change(ctx, edit, say); err != nil {
		return fmt.Errorf("this folder's key is now an issuer, but the rest of the command failed: %w", err)
	}
	return nil
}
