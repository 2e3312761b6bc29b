package rig

import (
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"
)

func TestAConnectionThatItsServerClosedIsNotOpenThoughItsClientHasNotHeard(t *testing.T) {
	listener := need(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	connect := func() (client, server net.Conn) {
		client, server = need(net.Dial("tcp", listener.Addr().String())), need(listener.Accept())
		t.Cleanup(func() { _, _ = client.Close(), server.Close() })
		return client, server
	}
	open, _ := connect()
	_, closing := connect()
	must(closing.SetWriteDeadline(time.Now().Add(100 * time.Millisecond)))
	if _, err := closing.Write(make([]byte, 64<<20)); err == nil {
		t.Fatal("the buffers never filled")
	}
	must(closing.Close())
	if got, want := clientsOf(netip.MustParseAddrPort(listener.Addr().String())), open.LocalAddr().String(); !slices.Equal(got, []string{want}) {
		t.Errorf("the open connections are from %q, want only %q", got, want)
	}
}
