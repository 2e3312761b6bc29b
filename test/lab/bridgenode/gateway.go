package bridgenode

import (
	"fmt"
	"net"

	"github.com/shardline/shardline/internal/bridge/serving"
	"github.com/shardline/shardline/internal/gateway"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/lab/node"
	"github.com/shardline/shardline/test/lab/site"
	"github.com/shardline/shardline/test/lab/trace"
)

func startGateway(p *node.Process, layout *netmap.Map, links net.Listener) (server, func() serving.Traffic, error) {
	self, name := site.BridgeNode(p.Bridge), p.Site.ServerName(p.Bridge)
	running, err := gateway.Start(gateway.Config{
		Key: p.Site.GatewayKey(), Map: layout, Name: name, Zone: trace.ZoneName(p.Bridge), Web: p.Site.WebURL(p.Bridge),
		Listener: links, Address: p.Site.Address(self).String(), Dial: p.Network.Dialer(self), Logger: p.Logger.With("node", name),
	})
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", name, err)
	}
	return running, func() serving.Traffic { return running.Status().Traffic }, nil
}
