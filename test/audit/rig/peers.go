package rig

import (
	"net/netip"
	"strings"
	"syscall"
	"time"

	"github.com/shardline/shardline/test/audit/record"
)

// away does something to a third of the peer processes. The first is spared, as `tail` reads its folder.
func (r *rig) away(what string, lasts time.Duration, harm, heal func(*node)) {
	var chosen []*node
	var names []string
	for _, i := range r.random.Perm(len(r.peers) - 1)[:len(r.peers)/3] {
		chosen, names = append(chosen, r.peers[i+1]), append(names, r.peers[i+1].Name)
	}
	defer r.label("%d peers %s", len(chosen), what)()
	defer r.note(record.Window{Kind: record.Away, Peers: names})()
	for _, p := range chosen {
		harm(p)
	}
	r.rest(lasts)
	for _, p := range chosen {
		heal(p)
	}
	awaitReady(chosen...)
}

// killPeer notes the connections that the kill tears, since a reader that dozes cannot tell when its own ended.
// The peer is stopped first, so that it neither serves nor closes one after the count.
func (r *rig) killPeer(p *node) {
	p.signal(syscall.SIGSTOP)
	api := netip.MustParseAddrPort(strings.TrimPrefix(p.API, "http://"))
	defer r.note(record.Window{Kind: record.Killed, Peers: []string{p.Name}, Links: clientsOf(api)})()
	p.kill()
}

func (r *rig) freezePeers(lasts time.Duration) {
	r.away("frozen", lasts, func(p *node) { p.signal(syscall.SIGSTOP) }, func(p *node) { p.signal(syscall.SIGCONT) })
}

func peers(r *rig) {
	putBack := map[*node]func(){}
	for _, p := range r.peers {
		putBack[p] = p.keepCopy()
	}
	r.freezePeers(outage)
	r.away("killed", outage, r.killPeer, func(n *node) { n.launch() })
	r.away("back with old folders", time.Second, r.killPeer, func(p *node) { putBack[p](); p.launch() })
	r.away("back with empty folders", time.Second, r.killPeer, func(p *node) { p.wipe(); p.launch() })
	r.rest(outage)
}
