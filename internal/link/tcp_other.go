//go:build !linux

package link

import "net"

func capBackOff(net.Conn)  {}
func hungUp(net.Conn) bool { return false }

func limitUnsent(net.Conn, bool) {}
