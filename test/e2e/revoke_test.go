package e2e

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/base/keyfile"
	"github.com/shardline/shardline/internal/bridge/banfile"
	"github.com/shardline/shardline/internal/cli/httpapi"
	"github.com/shardline/shardline/internal/cli/localnet"
	"github.com/shardline/shardline/internal/cli/operate"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/test/e2e/cluster"
)

func wantRevoked(t *testing.T, what string, err error) {
	t.Helper()
	problem, _ := errors.AsType[*httpapi.Problem](err)
	if problem == nil || problem.Code != httpapi.CodeDenied || !strings.Contains(problem.Detail, "revoked") {
		t.Errorf("%s gave %v", what, err)
	}
}

func readAll(t *testing.T, peer *cluster.Node, channel string) error {
	_, err := peer.Client.History(patient(t), url.Values{"channel": {channel}}, func([]byte) error { return nil })
	return err
}

// hammer posts without a pause until ctx ends.
func hammer(ctx context.Context, peer *cluster.Node, channel string) {
	for n := 0; ctx.Err() == nil; n++ {
		if _, err := peer.Client.Send(ctx, channel, fmt.Sprint("spam-", n), []byte("spam")); err != nil {
			time.Sleep(10 * time.Millisecond)
		}
	}
}

func TestABanStopsPostsReadsAndDeliveriesWhileABridgeFails(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*cluster.Node){"killed": (*cluster.Node).Kill, "frozen": (*cluster.Node).Pause} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			banDuring(t, fault)
		})
	}
}

func banDuring(t *testing.T, fault func(*cluster.Node)) {
	c := cluster.Up(t, cluster.Size{Shards: 2, Bridges: 4, Peers: 8})
	banned, others, ledger := c.Peers[6], slices.Delete(slices.Clone(c.Peers), 6, 7), cluster.NewLedger(t)
	subscribeAll(ledger, others, "private")
	reader := cluster.NewReader(t, banned, url.Values{"channel": {"private"}})
	stop := ledger.Load(others[:2], []string{"private"}, 10*time.Millisecond)
	ctx, stopHammer := context.WithCancel(t.Context())
	defer stopHammer()
	go hammer(ctx, banned, "square")
	awaitDeliveries(t, reader, 100)

	cluster.Eventually(t, func() error { return containing(statusOf(t, banned).Standby, "bridge") })
	victim := c.Node(statusOf(t, banned).Bridge)
	fault(victim)
	began := time.Now()
	c.Operate("revoke", banned.Name)
	returned := time.Now()
	// In "square" it could queue behind a post that the fault has put in doubt, and so rightly end unknown with that.
	_, err := banned.Client.Send(patient(t), "private", "", []byte("still here"))
	if problem, _ := errors.AsType[*httpapi.Problem](err); problem != nil && problem.Code == httpapi.CodeUnknown && victim.Running() {
		// It went to the frozen bridge, which can tell the peer nothing.
		_, err = banned.Client.Send(patient(t), "private", problem.Key, []byte("still here"))
	}
	wantRevoked(t, "a post", err)
	wantRevoked(t, "history", readAll(t, banned, "private"))
	answered := time.Now()
	cluster.Eventually(t, func() error { return containing(fmt.Sprint(reader.Notices(httpapi.EventDenied)), "revoked") })

	// The bridge that missed it comes back with an empty disk.
	if victim.Running() {
		victim.Kill()
	}
	victim.Wipe()
	victim.Start()
	wantText(t, c.Operate("status", "--user", banned.Name), "revoked in all channels")
	ledger.AwaitPosts(len(ledger.Posts()) + 400)
	stop()
	stopHammer()
	ledger.Check(others...)
	posts, _ := cluster.History(t, others[0], url.Values{"channel": {"square"}})
	deliveries := reader.Deliveries()
	lastPost, lastDelivery := posts[len(posts)-1].Time, deliveries[len(deliveries)-1].At
	t.Logf("from the command's start: it returned after %v, the last post was saved after %v, the last delivery came after %v; both denials took %v",
		returned.Sub(began), lastPost.Sub(began), lastDelivery.Sub(began), answered.Sub(returned))
	if lastPost.Sub(returned) > 2*time.Second || lastDelivery.Sub(returned) > 2*time.Second {
		t.Error("the ban took over 2 s")
	}
}

func TestABanInOneChannelOutlastsRestartsAndEndsWithANewGrant(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 2})
	backend, member := c.Peers[0], c.Peers[1]
	revocation := cluster.Must(access.Revoke(cluster.Must(keyfile.Read(filepath.Join(c.Dir, "issuer.pem"))), member.Name, new("club"), time.Now(), 0))
	for token, want := range map[string]int{revocation: http.StatusOK, revocation[:len(revocation)-9]: http.StatusForbidden,
		string(cluster.Must(os.ReadFile(filepath.Join(c.Dir, "config", "peer-0.grant")))): http.StatusForbidden} {
		newContract(t, backend).call(want, "POST /v1/revocations", token)
	}
	check := func() {
		t.Helper()
		cluster.NewLedger(t).Post(member, "lobby")
		_, err := member.Client.Send(patient(t), "club", "", []byte("hello"))
		wantRevoked(t, "a post", err)
		wantRevoked(t, "history", readAll(t, member, "club"))
	}
	check()
	for _, node := range append(slices.Clone(c.Bridges), member) {
		node.Kill()
	}
	for _, bridge := range c.Bridges {
		bridge.Launch()
	}
	member.Start()
	check()
	c.Operate("revoke", "somebody else")
	grant := c.Operate("grant", member.Name, "--identity", statusOf(t, member).Identity.String(), "--read", "*", "--post", "*")
	cluster.WriteFile(filepath.Join(c.Dir, "config", "peer-1.grant"), grant)
	cluster.Eventually(t, func() error { return readAll(t, member, "club") })
}

func TestABridgeThatWasCutOffGetsTheBanThatItMissed(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3})
	c.AllowCuts(cluster.Build(t, cluster.AuditProgram))
	options, cut := c.Options("ada"), c.Bridges[1]
	c.Cut(cut, cluster.Cut{Mute: true, Deaf: true, Bridges: 2, Peers: true})
	var grant string
	issue := options.Grant
	options.Grant = func(ctx context.Context, identity string) (_ string, err error) {
		if grant == "" {
			grant, err = issue(ctx, identity)
		}
		return grant, err
	}
	peer := c.Open(options)
	wantText(t, c.Operate("revoke", "ada"), "back in touch: "+cut.Name)
	c.Cut(cut, cluster.Cut{Bridges: 2})
	_, err := peer.Send(patient(t), "club", nil)
	if _, denied := errors.AsType[*shardline.DeniedError](err); !denied {
		t.Errorf("a post gave %v", err)
	}
	cluster.Eventually(t, func() error {
		if known := strings.Count(c.Operate("status", "--user", "ada", "--json"), "issued_until"); known != 3 {
			return fmt.Errorf("%d bridges know of the ban", known)
		}
		return nil
	})
}

// withOneGrant returns the options of a peer whose backend has issued one grant, by a clock that is so far ahead.
func withOneGrant(c *cluster.Cluster, user string, ahead time.Duration) shardline.Options {
	options, issuer, issued := c.Options(user), cluster.Must(keyfile.Read(filepath.Join(c.Dir, "issuer.pem"))), time.Now().Add(ahead)
	options.Grant = func(_ context.Context, device string) (string, error) {
		grant := access.Grant{Identity: cluster.Must(identity.Parse(device)), Read: access.Everything(), Post: access.Everything()}
		return access.Issue(issuer, user, grant, issued, time.Hour)
	}
	return options
}

func TestRevokeVoidsTheGrantsOfABackendWhoseClockIsAhead(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3})
	peer, absent := c.Open(withOneGrant(c, "eve", 4*time.Minute)), withOneGrant(c, "mallory", 3*time.Minute)
	c.Operate("revoke", "eve")
	c.Operate("revoke", "mallory")
	if listed := strings.Count(c.Operate("status", "--user", "eve", "--json"), "issued_until"); listed != len(c.Bridges) {
		t.Errorf("the bridges list %d revocations", listed)
	}
	_, postErr := peer.Send(patient(t), "club", nil)
	late, openErr := shardline.Open(patient(t), absent)
	if openErr == nil {
		defer late.Close()
	}
	for _, err := range []error{postErr, openErr} {
		if _, denied := errors.AsType[*shardline.DeniedError](err); !denied {
			t.Errorf("a revoked user got %v", err)
		}
	}
}

func TestARestoreKeepsTheRevocationsSinceItsBackup(t *testing.T) {
	t.Parallel()
	for name, newHosts := range map[string]bool{"on the same hosts": false, "on new hosts": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, backup := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1}), filepath.Join(t.TempDir(), "backup")
			survivor, eve := c.Bridges[0], withOneGrant(c, "eve", 0)
			cluster.NewLedger(t).Post(c.Peers[0], "talk")
			cluster.Run(t, "backup", "--admin", survivor.Admin, "--key", filepath.Join(c.Dir, "config", survivor.Name+".pem"), backup)
			c.Operate("revoke", "eve")
			for _, bridge := range c.Bridges {
				bridge.Kill()
				if bridge.Wipe(); newHosts {
					must(os.RemoveAll(filepath.Join(c.Dir, "config", bridge.Name+".map.revocations.1")))
				}
			}
			must(os.CopyFS(survivor.Dir, os.DirFS(backup)))
			if !newHosts {
				// As if a backend had revoked the user.
				must(os.RemoveAll(filepath.Join(c.Dir, "network.map.revocations.1")))
			}
			for _, bridge := range c.Bridges {
				bridge.Launch()
			}
			awaitStall(t, c, "an operator")
			c.Operate("network", "force", "all", "--survivor", survivor.Name, "--yes")
			c.AwaitHealthy()
			peer, err := shardline.Open(patient(t), eve)
			if err == nil {
				defer peer.Close()
			}
			if _, denied := errors.AsType[*shardline.DeniedError](err); !denied {
				t.Errorf("the revoked user got %v", err)
			}
		})
	}
}

func TestRevokeVoidsTheGrantOfAFastBackendThatNoBridgeHasSeen(t *testing.T) {
	t.Parallel()
	const ahead = 4 * time.Minute
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3})
	eve := withOneGrant(c, "eve", ahead)
	c.Operate("revoke", "eve")
	c.Operate("revoke", "ada")
	// The later tries go to other bridges too.
	for range 3 {
		peer, err := shardline.Open(patient(t), eve)
		if err == nil {
			_ = peer.Close()
		}
		if _, denied := errors.AsType[*shardline.DeniedError](err); !denied {
			t.Fatalf("with a grant from before the command, the user got %v", err)
		}
	}
	// Her backend goes on granting, and its first answer looks just like that grant.
	ada := c.Options("ada")
	ada.Grant = func(ctx context.Context, device string) (string, error) {
		return withOneGrant(c, "ada", ahead).Grant(ctx, device)
	}
	for _, grantedAgain := range []shardline.Options{ada, withOneGrant(c, "eve", ahead), withOneGrant(c, "eve", 0)} {
		cluster.Must(c.Open(grantedAgain).Send(patient(t), "club", nil))
	}
}

func TestARevokeThatMissesAShardFailsAndHoldsInTheOthers(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 2, Bridges: 6})
	network, options := cluster.Must(operate.Open(c.Dir)), withOneGrant(c, "eve", 4*time.Minute)
	options.Shard = new(0)
	peer := c.Open(options)
	for _, name := range network.Map.Shards[1].Seats[:2] {
		c.Node(name).Pause()
	}
	if _, _, err := network.Revoke(t.Context(), "eve", access.Extent{}, 0); err == nil || !strings.Contains(err.Error(), "shard 1") {
		t.Errorf("the revocation gave %v", err)
	}
	_, err := peer.Send(patient(t), localnet.ChannelIn(network.Map, 0, "club"), nil)
	if _, denied := errors.AsType[*shardline.DeniedError](err); !denied {
		t.Errorf("a post in the shard that has it gave %v", err)
	}
	noted := cluster.Must(banfile.Beside(filepath.Join(c.Dir, operate.MapFile)).Read())
	if !access.Voids(noted, "club", time.Now().Add(3*time.Minute).UnixMilli()) {
		t.Errorf("for a restore, the folder has kept %v", noted)
	}
}

func TestABackupHasTheRevocationsFromBeforeIt(t *testing.T) {
	t.Parallel()
	c, backup := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3}), filepath.Join(t.TempDir(), "backup")
	source, issued := c.Bridges[0], time.Now()
	c.Operate("revoke", "eve")
	cluster.Eventually(t, func() error {
		if known := strings.Count(c.Operate("status", "--user", "eve", "--json"), "issued_until"); known != len(c.Bridges) {
			return fmt.Errorf("%d bridges know of the ban", known)
		}
		return nil
	})
	cluster.Run(t, "backup", "--admin", source.Admin, "--key", filepath.Join(c.Dir, "config", source.Name+".pem"), backup)
	kept := cluster.Must(banfile.In(vfs.Default, backup).Read())
	if len(kept) == 0 || kept[0].User != "eve" || !access.Voids(kept, "club", issued.Truncate(time.Second).UnixMilli()) {
		t.Errorf("the backup has the revocations %v", kept)
	}
}
