package e2e

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/base/keyfile"
	"github.com/shardline/shardline/internal/cli/httpapi"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/e2e/cluster"
)

// regrant replaces the grant in a peer's file with one from `shardline grant`.
func regrant(t *testing.T, c *cluster.Cluster, peer *cluster.Node, flags ...string) {
	config := filepath.Join(c.Dir, "config", peer.Name)
	holder := strings.TrimSpace(cluster.Run(t, "key", config+".pem"))
	grant := c.Operate(append([]string{"grant", peer.Name, "--identity", holder}, flags...)...)
	cluster.WriteFile(config+".grant", "\ufeff"+strings.TrimSpace(grant)+"\r\n\r\n")
}

func wantDenied(t *testing.T, what string, err error) {
	t.Helper()
	if problem, ok := errors.AsType[*httpapi.Problem](err); !ok || problem.Status != 403 || problem.Code != httpapi.CodeDenied {
		t.Errorf("%s: want 403 denied, got %v", what, err)
	}
}

func TestAGrantAllowsOnlyWhatItNames(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 2, Bridges: 3, Peers: 2})
	owner, guest, ctx := c.Peers[0], c.Peers[1], patient(t)
	guest.Kill()
	regrant(t, c, guest, "--read", "news", "--read", "club/*", "--post", "club/*")
	guest.Start()
	ledger := cluster.NewLedger(t)
	ledger.Subscribe(guest, "news", "club/chess")
	ledger.Post(owner, "news")
	ledger.Post(guest, "club/chess")
	cluster.Must(owner.Client.Send(ctx, "secret", "", []byte("for members")))

	for _, channel := range []string{"news", "secret", "club"} {
		_, err := guest.Client.Send(ctx, channel, "", []byte("uninvited"))
		wantDenied(t, "a post in "+channel, err)
	}
	for _, channel := range []string{"secret", "newsroom"} {
		_, err := guest.Client.History(ctx, url.Values{"channel": {channel}}, func([]byte) error { return nil })
		wantDenied(t, "history of "+channel, err)
		_, err = guest.Client.Events(ctx, url.Values{"channel": {channel}, "after": {"start"}}, "")
		wantDenied(t, "events of "+channel, err)
		mixed := cluster.NewReader(t, guest, url.Values{"channel": {"news", channel}, "after": {"start"}})
		awaitDeliveries(t, mixed, 1)
		if denied, got := mixed.Notices(httpapi.EventDenied), mixed.Deliveries(); len(denied) != 1 || denied[0].Channel != channel || len(got) != 1 || got[0].Channel != "news" {
			t.Errorf("beside news, %s gave %+v and %+v", channel, denied, got)
		}
		_, err = guest.Client.Heads(ctx, channel)
		wantDenied(t, "the head of "+channel, err)
	}
	ledger.Check(owner, guest)

	everything := access.Grant{Read: access.Everything(), Post: access.Everything()}
	options := c.Options("stranger")
	everything.Identity = identity.Of(options.Identity)
	for what, grant := range map[string]string{
		"no grant":         "",
		"its own grant":    cluster.Must(access.Issue(options.Identity, "stranger", everything, time.Now(), time.Hour)),
		"an expired grant": cluster.Must(c.Network().Grant("stranger", everything, -time.Minute)),
		"another's grant":  cluster.Must(c.Options("friend").Grant(ctx, "")),
	} {
		options.Grant = func(context.Context, string) (string, error) { return grant, nil }
		if peer, err := shardline.Open(ctx, options); err == nil || !strings.Contains(err.Error(), "grant") {
			t.Errorf("a peer with %s: got %v, %v", what, peer, err)
		}
	}
}

func TestAnExpiredGrantEndsASubscriptionAndARenewedOneDoesNot(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 3})
	const lifetime = 8 * time.Second
	lapsing, renewing := c.Peers[1], c.Peers[2]
	for _, peer := range []*cluster.Node{lapsing, renewing} {
		peer.Kill()
		regrant(t, c, peer, "--read", "talk", "--lifetime", lifetime.String())
		peer.Start()
	}
	expiry := time.Now().Add(lifetime)
	regrant(t, c, renewing, "--read", "talk")
	ledger := cluster.NewLedger(t)
	ledger.Subscribe(renewing, "talk")
	reader := cluster.NewReader(t, lapsing, url.Values{"channel": {"talk"}})
	stop := ledger.Load(c.Peers[:1], []string{"talk"}, pace)
	awaitDeliveries(t, reader, 1)
	cluster.Eventually(t, func() error {
		if !reader.Ended() || time.Now().Before(expiry) {
			return errors.New("the subscription has outlived its grant")
		}
		return nil
	})
	ledger.AwaitPosts(50)
	stop()
	ledger.Check(renewing)
	if denied := reader.Notices(httpapi.EventDenied); len(denied) != 1 || denied[0].Channel != "talk" {
		t.Errorf("want one denied event, got %+v", denied)
	}
	// A bridge looks at its peers' grants once a second.
	last := reader.Deliveries()[len(reader.Deliveries())-1]
	if late := last.Time.Sub(expiry); late > 2*time.Second {
		t.Errorf("the reader got a message saved %v after its grant had expired", late)
	}
}

func TestTheIssuerKeyCanBeChanged(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3})
	issuer, next, early := filepath.Join(c.Dir, "issuer.pem"), filepath.Join(c.Dir, "next.pem"), c.Options("early")
	oldKey, newKey := strings.TrimSpace(cluster.Run(t, "key", issuer)), strings.TrimSpace(cluster.Run(t, "key", next))
	wantFailure(t, cluster.Try(t, "", "network", "set", "--issuer", newKey, "--dir", c.Dir), "nothing was changed")
	c.Operate("network", "set", "--issuer", oldKey, "--issuer", newKey)
	must(os.Rename(next, issuer))
	must(c.Open(early).Close())
	c.Operate("network", "set", "--issuer", newKey)
	cluster.Must(c.Open(c.Options("late")).Send(patient(t), "talk", nil))
	if _, err := shardline.Open(patient(t), early); err == nil || !strings.Contains(err.Error(), "grant") {
		t.Errorf("a grant from the old issuer: got %v", err)
	}
}

// askRelay grafts onto a peer and pulls from it, and reports whether any payload came back.
func askRelay(t *testing.T, c *cluster.Cluster, relay *cluster.Node, key ed25519.PrivateKey, ticket *wire.Ticket, post func()) (served bool) {
	l := cluster.Must(cluster.Must(link.NewEndpoint(key, nil)).Dial(patient(t), relay.Address, identity.Key{}))
	defer l.Close()
	l.Send(&wire.Hello{Version: wire.Version, Network: c.Map().Network[:], Role: wire.Role_ROLE_NEIGHBOUR, MapVersion: c.Map().Version})
	l.Send(&wire.Graft{Channel: "secret", Ticket: ticket, After: statusOf(t, relay).Channels[0].Head})
	l.Send(&wire.Pull{After: []*wire.Head{{Channel: "secret"}}})
	post()
	for {
		frame, err := l.ReadWithin(time.Second)
		if err != nil || len(frame.GetRun().GetRecords()) > 0 {
			return err == nil
		}
	}
}

func TestARelayServesOnlyAgainstATicket(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	relay, ledger := c.Peers[0], cluster.NewLedger(t)
	reader := ledger.Subscribe(relay, "secret")
	post := func() {
		ledger.Post(relay, "secret")
		awaitDeliveries(t, reader, len(ledger.Posts()))
	}
	post()
	key := identity.Generate()
	me, soon := identity.Of(key), time.Now().Add(time.Minute).UnixMilli()
	bridge := access.Notary{Network: c.Map().Network, Key: cluster.Must(keyfile.Read(filepath.Join(c.Dir, "config", "bridge-0.pem")))}
	issue := func(by access.Notary, channel string, holder identity.Key, expiresMs int64) *wire.Ticket {
		ticket := by.Ticket(channel, 0, access.Bearer(holder, access.TicketUser("ada", c.Map().Issuers[0])), expiresMs)
		ticket.User = access.TicketUser("ada", c.Map().Issuers[0])
		return ticket
	}
	renamed := issue(bridge, "secret", me, soon)
	renamed.User = access.TicketUser("bob", c.Map().Issuers[0])
	for what, ticket := range map[string]*wire.Ticket{
		"no ticket":                  nil,
		"its own ticket":             issue(access.Notary{Network: bridge.Network, Key: key}, "secret", me, soon),
		"a ticket with another user": renamed,
		"another channel's ticket":   issue(bridge, "public", me, soon),
		"another peer's ticket":      issue(bridge, "secret", statusOf(t, relay).Identity, soon),
		"an expired ticket":          issue(bridge, "secret", me, time.Now().Add(-time.Minute).UnixMilli()),
	} {
		if askRelay(t, c, relay, key, ticket, post) {
			t.Errorf("the relay served a peer with %s", what)
		}
	}
	if !askRelay(t, c, relay, key, issue(bridge, "secret", me, soon), post) {
		t.Error("the relay does not serve a good ticket either, so this test shows nothing")
	}
	c.Operate("revoke", "ada")
	time.Sleep(2 * time.Second)
	if askRelay(t, c, relay, key, issue(bridge, "secret", me, soon), post) {
		t.Error("the relay served a ticket of a user who has since been banned")
	}
}

func TestNoNodeDialsOutsideTheMapsRanges(t *testing.T) {
	t.Parallel()
	const size = 12
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3})
	c.Operate("network", "set", "--dial-range", "127.0.0.1/32")
	cables := make([]cable, 2*size)
	var members []*member
	var dials []*dialRecord
	for i := range 2 * size {
		// The peers outside the range come first, so that they would be the roots.
		host := []string{"127.0.0.2", "127.0.0.1"}[i/size]
		listener, err := net.Listen("tcp", host+":0")
		if err != nil {
			t.Skip("this system has one loopback address:", err)
		}
		dials = append(dials, &dialRecord{Dialer: net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(host)}}})
		options := c.Options(fmt.Sprint("user-", i))
		cables[i].Listener = listener
		options.Listener, options.Dial = &cables[i], dials[i].dial
		members = append(members, join(t, c, options, "talk"))
	}
	crier := &speaker{Peer: members[0].Peer, channel: "talk"}
	cluster.Eventually(t, func() error {
		if crier.post(t, 1); crier.seq < 20 || totalsOf(members).fromPeers == 0 {
			return errors.New("no mesh has formed inside the range")
		}
		return nil
	})
	crier.awaitHeard(t, members)
	for i := range cables {
		if accepted, inside := cables[i].accepted.Load(), i >= size; inside != (accepted > 0) {
			t.Errorf("%s took %d connections", cables[i].Addr(), accepted)
		}
	}
	for _, record := range dials {
		for _, address := range record.addresses() {
			if !strings.HasPrefix(address, "127.0.0.1:") {
				t.Errorf("a peer dialled %s", address)
			}
		}
	}
}

func TestTailFailsWhenItsGrantExpires(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	peer := c.Peers[0]
	peer.Kill()
	regrant(t, c, peer, "--read", "talk", "--read", "news", "--lifetime", "8s")
	peer.Start()
	result := cluster.Try(t, "", "tail", "--peer", peer.Dir, "talk", "news")
	wantFailure(t, result, "no channel is left")
	wantText(t, result.Stderr, "talk has ended", "news has ended")
}
