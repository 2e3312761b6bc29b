package shape

import (
	"io"
	"net"
)

type outbound struct {
	net.Conn
	line *Line
}

// Outbound sends a connection's writes along a path, and its close behind them.
func Outbound(conn net.Conn, path Path) net.Conn {
	line := NewLine(path)
	go func() {
		line.drainInto(conn)
		_ = conn.Close()
	}()
	return outbound{conn, line}
}

func (o outbound) Write(p []byte) (int, error) { return o.line.Write(p) }

func (o outbound) Close() error {
	o.line.End(io.EOF)
	return nil
}

type inbound struct {
	net.Conn
	line *Line
}

// Inbound brings a connection's reads along a path. A read that meets its deadline is the last.
func Inbound(conn net.Conn, path Path) net.Conn {
	line := NewLine(path)
	go func() {
		for buffer := make([]byte, chunkBytes); ; {
			count, err := conn.Read(buffer)
			if _, stopped := line.Write(buffer[:count]); err != nil || stopped != nil {
				line.End(err)
				return
			}
		}
	}()
	return inbound{conn, line}
}

func (i inbound) Read(p []byte) (int, error) { return i.line.Read(p) }

func (i inbound) Close() error {
	i.line.Abandon()
	i.line.End(net.ErrClosed)
	return i.Conn.Close()
}
