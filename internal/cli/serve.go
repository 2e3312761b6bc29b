package cli

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline/internal/base/logqueue"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/link/lobby"
)

const (
	// readTime ends with a request's body, so it does not limit a stream.
	readTime = 10 * time.Second
	idleTime = 5 * time.Minute
	// headBytes has room for the cookies that a browser sends unasked. Only the API's heads, with their bookmarks, are longer.
	headBytes = 64 << 10
	// These are for all strangers' requests at one port together.
	strangersBytes    = 8 << 20
	apiStrangersBytes = 64 << 20
)

// RunAsNode adds a node's logging flags, and has the command run with that log. Nothing that happens
// to standard error holds the node up or ends it.
func RunAsNode(cmd *cobra.Command, run func(*slog.Logger) error) {
	var level slog.Level
	cmd.Flags().TextVar(&level, "log-level", slog.LevelInfo, "the lowest `level` to log: debug, info, warn or error")
	asJSON := cmd.Flags().Bool("log-json", false, "log JSON Lines in place of key=value text")
	cmd.RunE = func(*cobra.Command, []string) error {
		signal.Ignore(syscall.SIGPIPE)
		options := &slog.HandlerOptions{Level: level}
		var handler slog.Handler = slog.NewTextHandler(os.Stderr, options)
		if *asJSON {
			handler = slog.NewJSONHandler(os.Stderr, options)
		}
		queued := logqueue.New(handler)
		defer queued.Flush()
		return run(slog.New(queued))
	}
}

// Listen returns nil for an empty address.
func Listen(flag, address string) (listener net.Listener, err error) {
	if address == "" {
		return nil, nil
	}
	if listener, err = net.Listen("tcp", address); err != nil {
		return nil, fmt.Errorf("--%s: %w", flag, err)
	}
	return link.WithSafeSegments(listener), nil
}

// ServeHTTP serves a listener, if there is one, until stop is called.
func ServeHTTP(listener net.Listener, handler http.Handler, logger *slog.Logger) (stop func()) {
	limits := lobby.Limits{Bytes: strangersBytes, PerConnection: lobby.ConnectionBytes}
	return serve(listener, &http.Server{Handler: handler, ReadTimeout: readTime, MaxHeaderBytes: headBytes}, limits, logger)
}

// ServeWeb is ServeHTTP for a listener behind a door, which bounds the number of connections.
func ServeWeb(listener net.Listener, handler http.Handler, logger *slog.Logger) (stop func()) {
	return serve(listener, &http.Server{Handler: handler, ReadTimeout: readTime, MaxHeaderBytes: headBytes}, lobby.Limits{Bytes: strangersBytes}, logger)
}

// serveAPI is ServeHTTP for a peer's own apps. Their pools keep spare connections that have never been used, and a
// send that met the close of one would have no answer, so those get the time of any idle connection.
func serveAPI(listener net.Listener, handler http.Handler, logger *slog.Logger) (stop func()) {
	// A ReadTimeout would run from the accept.
	timeBody := func(conn net.Conn, state http.ConnState) {
		if state == http.StateActive {
			_ = conn.SetReadDeadline(time.Now().Add(readTime))
		}
	}
	return serve(listener, &http.Server{Handler: handler, ReadHeaderTimeout: idleTime, ConnState: timeBody}, lobby.Limits{Bytes: apiStrangersBytes}, logger)
}

func serve(listener net.Listener, server *http.Server, limits lobby.Limits, logger *slog.Logger) (stop func()) {
	server.IdleTimeout, server.ErrorLog = idleTime, slog.NewLogLogger(logger.Handler(), slog.LevelDebug)
	if listener != nil {
		guarded := lobby.Guard(server, listener, limits)
		go func() { _ = server.Serve(guarded) }()
	}
	return func() {
		// Requests that the node's closing has ended get a moment to say so.
		ctx, cancel := context.WithTimeout(context.Background(), 500*time.Millisecond)
		defer cancel()
		_ = server.Shutdown(ctx)
		_ = server.Close()
	}
}
