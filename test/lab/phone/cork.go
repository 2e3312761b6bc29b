package phone

import (
	"crypto/tls"
	"net"
	"sync"
)

// corkable is a connection that keeps what is written while it is corked, and sends that with its next write.
type corkable struct {
	net.Conn

	mu     sync.Mutex
	corked bool
	kept   []byte
}

// secure shakes hands. The handshake's last flight then leaves with the first request, in one packet.
func (c *corkable) secure() (net.Conn, error) {
	secured := tls.Client(c, &tls.Config{
		// The lab has no authority to vouch for certificates. A bridge's challenge still names its key.
		InsecureSkipVerify: true,
		NextProtos:         []string{"http/1.1"},
		VerifyConnection: func(state tls.ConnectionState) error {
			c.cork(state.Version == tls.VersionTLS13)
			return nil
		},
	})
	defer c.cork(false)
	return secured, secured.Handshake()
}

func (c *corkable) cork(corked bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.corked = corked
}

func (c *corkable) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.kept = append(c.kept, p...)
	if c.corked {
		return len(p), nil
	}
	_, err := c.Conn.Write(c.kept)
	c.kept = nil
	return len(p), err
}
