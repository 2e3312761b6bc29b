package operate

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/rig/testnet"
)

func TestTheNetworksKeyAloneDropsAnIssuerAndErasesAUser(t *testing.T) {
	t.Parallel()
	for name, hinder := range map[string]func(*testing.T, *testnet.Network, *Network){
		"the user operator is revoked": func(t *testing.T, _ *testnet.Network, n *Network) {
			_, err := n.revokeThrough(t.Context(), "operator", access.Extent{}, time.Now().Add(4*time.Minute), 0, func(int64) bool { return false })
			check(t, err)
		},
		"an inspector asks to reserve a bridge": func(t *testing.T, running *testnet.Network, n *Network) {
			inspector := running.Visit(t, "bridge-0")
			inspector.Send(&wire.Inspect{Reserve: true})
			inspector.Inspect(t, "")
			held, release := context.WithCancelCause(t.Context())
			defer release(nil)
			_, err := n.visitAll(held, n.Map.Bridges, visit{giveUp: release})
			check(t, err)
		},
		"the folder has no issuer's key": func(t *testing.T, _ *testnet.Network, n *Network) {
			check(t, os.Remove(filepath.Join(n.Dir, IssuerKeyFile)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			running := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3})
			n, issuers, peer := folderOf(t, running), running.Map.Issuers, running.Peer(t)
			check(t, n.Change(t.Context(), setIssuers(issuers[0], newKey()), func(string) {}))
			_, err := peer.Send(t.Context(), "club", nil, shardline.WithKey("k"))
			check(t, err)
			user := peer.Status().User
			hinder(t, running, n)
			check(t, n.Change(t.Context(), setIssuers(issuers...), func(string) {}))
			survey, err := n.Survey(t.Context(), "")
			check(t, err)
			for _, report := range survey {
				if report.Status == nil || !slices.Equal(report.held.Issuers, issuers) {
					t.Errorf("%s has not confirmed the drop: %s", report.Name, report.Error)
				}
			}
			if deleted, err := n.Erase(t.Context(), user); err != nil || deleted != 1 {
				t.Errorf("%d messages were erased: %v", deleted, err)
			}
		})
	}
}

func TestAMandateCountsOnlyFromTheNetworksKeyAndOnItsOwnLink(t *testing.T) {
	t.Parallel()
	running := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3})
	n, own := folderOf(t, running), newKey()
	if access.Mandated([]string{access.SignMandate(running.Issuer, own)}, n.Map.Network, own) {
		t.Error("an issuer can sign a mandate")
	}
	g, err := n.newGuest(access.Grant{}, time.Hour)
	check(t, err)
	g.tokens = []string{access.SignMandate(running.Key, own)}
	if err := (visit{guest: g, own: n.Map}).run(t.Context(), n.Map.Bridges[0], new(Report)); err == nil {
		t.Error("a mandate for another key let the link inspect")
	}
}

func TestAFolderWithOnlyTheIssuersKeySeesABridgeThatHasNoQuorum(t *testing.T) {
	t.Parallel()
	running := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3})
	n := folderOf(t, running)
	check(t, os.Remove(filepath.Join(n.Dir, NetworkKeyFile)))
	for _, b := range running.Bridges {
		check(t, b.Close())
	}
	running.Restart(t, 0)
	survey, err := n.Survey(t.Context(), "")
	if check(t, err); survey[0].Status == nil || survey[0].Status.Admitting {
		t.Errorf("the bridge reports %+v", survey[0])
	}
}
