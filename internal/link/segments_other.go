//go:build !linux

package link

import "net"

func segmentOf(net.Conn) int          { return 0 }
func limitSegments(net.Listener, int) {}
