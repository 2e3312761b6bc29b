package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/test/e2e/cluster"
)

// joinBeside returns a member of "talk" whose standby is the given bridge.
func joinBeside(t *testing.T, c *cluster.Cluster, standby *cluster.Node) *member {
	talk := access.Scope{Channels: []string{"talk"}}
	for {
		m := join(t, c, c.OptionsWith("member", access.Grant{Read: talk, Post: talk}, time.Hour), "talk")
		awaitStandby(t, m.Peer)
		if m.Status().Standby == standby.Name {
			return m
		}
	}
}

func TestTheIssuerKeyCanBeChangedWhileABridgeFails(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3})
	c.AllowCuts(cluster.Build(t, cluster.AuditProgram))
	issuer, next, victim := filepath.Join(c.Dir, "issuer.pem"), filepath.Join(c.Dir, "next.pem"), c.Leader(0)
	oldKey, newKey := strings.TrimSpace(cluster.Run(t, "key", issuer)), strings.TrimSpace(cluster.Run(t, "key", next))
	early, m := c.Options("early"), joinBeside(t, c, victim)
	crier := &speaker{Peer: m.Peer, channel: "talk"}
	crier.post(t, 2)

	// The victim misses the map that adds the new key, and then hears from peers only.
	c.Cut(victim, cluster.Cut{Mute: true, Deaf: true, Bridges: 2, Peers: true})
	c.Operate("network", "set", "--issuer", oldKey, "--issuer", newKey)
	must(os.Rename(next, issuer))
	wider := access.Grant{Identity: m.Status().Identity, Read: access.Everything(), Post: access.Everything()}
	must(m.AddGrant(cluster.Must(c.Network().Grant("member", wider, time.Hour))))
	crier.post(t, 2)
	c.Cut(victim, cluster.Cut{Mute: true, Deaf: true, Bridges: 2})
	for i := range 12 {
		// A peer that has the new map passes it on, so these have the victim's.
		options := c.Options(fmt.Sprint("newcomer-", i))
		options.Bridges = []string{victim.Address}
		newcomer, err := shardline.Open(patient(t), options)
		if err != nil {
			t.Errorf("a grant from the new issuer, while one bridge has the old map: %v", err)
			break
		}
		must(newcomer.Close())
	}
	c.Cut(victim, cluster.Cut{Bridges: 2})
	c.AwaitHealthy()

	// The member's bridge misses the map that drops the old key, and the first victim takes over from it.
	second := c.Node(m.Status().Bridge)
	second.Kill()
	c.Operate("network", "set", "--issuer", newKey)
	if _, err := m.Heads(patient(t), []string{"private"}); err != nil {
		t.Errorf("a grant that came before its issuer's key counts for nothing: %v", err)
	}
	crier.post(t, 2)
	second.Start()
	for _, bridge := range c.Bridges {
		early.Bridges = []string{bridge.Address}
		_, err := shardline.Open(patient(t), early)
		if _, denied := errors.AsType[*shardline.DeniedError](err); !denied {
			t.Errorf("a grant from the old issuer, with the map of %s: got %v", bridge.Name, err)
		}
	}
	crier.post(t, 2)
	crier.awaitHeard(t, []*member{m})
}
