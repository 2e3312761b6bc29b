//go:build !linux

package link

import (
	"net"
	"syscall"
)

func delayAcks(net.Conn)                                   {}
func delayFirstAcks(string, string, syscall.RawConn) error { return nil }
func corkKernel(net.Conn, bool)                            {}
