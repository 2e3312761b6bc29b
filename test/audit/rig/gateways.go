package rig

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/audit/record"
)

// In these scenarios the phones, and the peers of the Go package, are given only the gateways' URLs.

// webURLs returns where phones connect.
func (r *rig) webURLs() (urls []string) {
	servers := r.gateways
	if r.gatewayCount == 0 {
		servers = r.bridges
	}
	for _, server := range servers {
		urls = append(urls, server.Web)
	}
	return urls
}

// throughGateways turns a peer into one on WebSockets, if the scenario has gateways.
func (r *rig) throughGateways(options *shardline.Options) bool {
	if r.gatewayCount > 0 {
		options.Bridges, options.Shard = r.webURLs(), nil
	}
	return r.gatewayCount > 0
}

// serverNamed takes a name from a peer's status, where a gateway's ends with its id.
func (r *rig) serverNamed(name string) *node {
	servers := slices.Concat(r.bridges, r.gateways)
	name, _, _ = strings.Cut(name, "#")
	return servers[slices.IndexFunc(servers, func(n *node) bool { return n.Name == name })]
}

// busiestGateway returns the running one that is most peers' own.
func (r *rig) busiestGateway() (busiest *node) {
	most := 0
	for _, g := range r.gateways {
		if status, err := g.status(); err == nil && status.Peers > most {
			busiest, most = g, status.Peers
		}
	}
	if busiest == nil {
		must(fmt.Errorf("none of the %d gateways has a peer", len(r.gateways)))
	}
	return busiest
}

// addGateway starts one that no client has been told of. They can only come to it as a partner.
func (r *rig) addGateway() {
	g := &node{Node: r.gateways[0].Node}
	g.Name = fmt.Sprint("gateway-", len(r.gateways))
	admin, web := r.reserve(""), r.reserve("")
	g.Admin, g.Web, g.Log = "http://"+admin, "ws://"+web, filepath.Join(r.dir, "logs", g.Name+".log")
	g.Argv = append(slices.Clip(g.Argv), "--name="+g.Name, "--listen="+r.reserve(""), "--admin="+admin, "--web="+web, "--web-url="+g.Web)
	r.gateways = append(r.gateways, g)
	defer r.label("%s added", g.Name)()
	start(g)
}

// drainGateway runs change before the gateway starts again.
func (r *rig) drainGateway(g *node, change func()) {
	defer r.label("%s drained", g.Name)()
	g.stop(syscall.SIGTERM)
	change()
	r.rest(time.Second)
	start(g)
	r.rest(2 * time.Second)
}

func gatewayFaults(r *rig) {
	r.down(r.busiestGateway(), "and started again", outage, func() {})
	r.freeze(r.busiestGateway(), outage)
	r.addGateway()
	for _, g := range r.gateways {
		r.drainGateway(g, func() {})
	}
	// A zone takes a bridge and a gateway at once.
	b, g := r.busiest(), r.busiestGateway()
	end := r.label("%s and %s frozen", b.Name, g.Name)
	signalAll(syscall.SIGSTOP)(b, g)
	r.restWithout(b, outage)
	signalAll(syscall.SIGCONT)(b, g)
	awaitReady(b, g)
	end()
	r.rest(outage)
	r.busiestGateway()
}

// rekeyed moves the gateways to a new credential, and revokes the old one while a gateway still has it and has peers.
func rekeyed(r *rig) {
	r.operate("network", "add-gateways", "next")
	rekey := func(g *node) {
		r.copyMapTo(g)
		g.Argv = append(slices.Clip(g.Argv), "--credential="+filepath.Join(r.dir, "gateways", "next.pem"))
	}
	last := r.busiestGateway()
	for _, g := range r.gateways {
		if g != last {
			r.drainGateway(g, func() { rekey(g) })
		}
	}
	end := r.label("the credential of %s revoked", last.Name)
	r.operate("network", "revoke-gateways", "up")
	await(last.Name+" to exit", func() error {
		if !last.ended() {
			return errors.New("it runs on")
		}
		return nil
	})
	last.discard()
	r.rest(outage)
	rekey(last)
	start(last)
	end()
	r.freeze(r.busiestGateway(), outage)
}

// gatewaysAway stops them all. Their clients may wait, or go to the bridges, and must miss nothing afterwards.
func gatewaysAway(r *rig) {
	names := []string{"stranger"}
	for _, d := range r.devices {
		names = append(names, d.Name)
	}
	for _, p := range r.phones {
		names = append(names, p.Name)
	}
	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL} {
		end, back := r.label("every gateway gets the signal %q", signal), r.note(record.Window{Kind: record.Away, Peers: names})
		if signal == syscall.SIGKILL {
			killAll(r.gateways...)
			r.rest(2 * outage)
			start(r.gateways...)
		} else {
			signalAll(signal)(r.gateways...)
			r.rest(2 * outage)
			signalAll(syscall.SIGCONT)(r.gateways...)
			awaitReady(r.gateways...)
		}
		back()
		end()
		r.rest(outage)
	}
}
