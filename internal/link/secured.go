package link

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"

	"github.com/shardline/shardline/internal/link/records"
)

// SecureWeb is tls.NewListener for a WebListener. Its WebSockets take a third less memory.
func SecureWeb(listener net.Listener, config *tls.Config) net.Listener {
	return securingListener{listener, records.NewAcceptor(config)}
}

type securingListener struct {
	net.Listener
	acceptor records.Acceptor
}

func (l securingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &secured{Conn: conn, acceptor: l.acceptor}, nil
}

// secured is TLS over a connection, for an HTTP server. Unless it has a stream already, the first read does the handshake.
type secured struct {
	net.Conn
	acceptor records.Acceptor

	mu     sync.Mutex
	stream net.Conn
	err    error
}

func (s *secured) handshake() (net.Conn, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stream != nil || s.err != nil {
		return s.stream, s.err
	}
	stream, _, err := s.acceptor.Accept(s.Conn)
	if err == nil {
		s.stream = stream
	} else if plain, ok := errors.AsType[tls.RecordHeaderError](err); ok && plain.Conn != nil {
		_, _ = io.WriteString(s.Conn, "HTTP/1.0 400 Bad Request\r\n\r\nThis port takes only https:// and wss://.\n")
	}
	s.err = err
	return s.stream, err
}

func (s *secured) Read(p []byte) (int, error) {
	stream, err := s.handshake()
	if err != nil {
		return 0, err
	}
	return stream.Read(p)
}

func (s *secured) Write(p []byte) (int, error) {
	stream, err := s.handshake()
	if err != nil {
		return 0, err
	}
	return stream.Write(p)
}

// Close does not wait for a handshake.
func (s *secured) Close() error {
	outermost := s.Conn
	if s.mu.TryLock() {
		if s.stream != nil {
			outermost = s.stream
		}
		s.mu.Unlock()
	}
	return outermost.Close()
}
