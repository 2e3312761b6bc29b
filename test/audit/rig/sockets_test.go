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

func TestASocketThatIsListedTwiceCountsOnce(t *testing.T) {
	const table = `  sl  local_address rem_address   st
   7: 0100007F:1CE8 0100007F:9C40 01
   8: 0100007F:1CE8 0100007F:9C41 01
   9: 0100007F:1CE8 0100007F:9C40 01
`
	if got := clientsIn(table, netip.MustParseAddrPort("127.0.0.1:7400")); !slices.Equal(got, []string{"127.0.0.1:40000", "127.0.0.1:40001"}) {
		t.Errorf("the open connections are from %q", got)
	}
}
