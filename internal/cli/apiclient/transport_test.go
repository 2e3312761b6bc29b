package apiclient

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// freezingPeer answers a request with the given parts, 15 s apart, and then says no more.
func freezingPeer(t *testing.T, parts ...string) Client {
	usual := direct
	t.Cleanup(func() { direct = usual })
	direct = newHTTPClient(func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		said := parts
		parts = nil
		go func() {
			_, _ = http.ReadRequest(bufio.NewReader(far))
			for _, part := range said {
				time.Sleep(15 * time.Second)
				fmt.Fprint(far, part)
			}
			_, _ = io.Copy(io.Discard, far)
		}()
		return near, nil
	})
	return Client{API: "http://localhost"}
}

func TestARequestToAFrozenPeerEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		_, err := freezingPeer(t).Send(t.Context(), "a", "key", nil)
		if !MayHaveSaved(err) || time.Since(began) != maxSilence || !strings.Contains(err.Error(), "silent for 45s") {
			t.Error(err)
		}
	})
}

func TestAStreamOutlastsQuietAndASlowReaderButNotAFrozenPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const alive, event = ":\n\n", "event: status\ndata: {}\n\n"
		events, err := freezingPeer(t, "HTTP/1.1 200 OK\r\n\r\n", alive, alive, alive, alive, event, event).Events(t.Context(), nil, "")
		if err != nil {
			t.Fatal(err)
		}
		defer events.Close()
		for range 2 {
			if _, err := events.Next(); err != nil {
				t.Fatal(err)
			}
			time.Sleep(time.Hour)
		}
		if _, err := events.Next(); !errors.Is(err, ErrCutShort) {
			t.Error(err)
		}
	})
}

func TestASendMayBeSavedOnceAnyConnectionHasCarriedIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		usual, alive := direct, true
		defer func() { direct = usual }()
		// The peer refuses one send, and dies with the next.
		direct = newHTTPClient(func(context.Context, string, string) (net.Conn, error) {
			if !alive {
				return nil, syscall.ECONNREFUSED
			}
			alive = false
			near, far := net.Pipe()
			go func() {
				defer far.Close()
				requests := bufio.NewReader(far)
				first, _ := http.ReadRequest(requests)
				_, _ = io.Copy(io.Discard, first.Body)
				fmt.Fprint(far, "HTTP/1.1 429 \r\nContent-Length: 2\r\n\r\n{}")
				_, _ = http.ReadRequest(requests)
			}()
			return near, nil
		})
		for i, want := range []bool{false, true, false} {
			if _, err := (Client{API: "http://localhost"}).Send(t.Context(), "a", "key", nil); err == nil || MayHaveSaved(err) != want {
				t.Errorf("send %d may have been saved: %v (%v)", i, !want, err)
			}
			synctest.Wait()
		}
	})
}

// History that waits behind other downloads has nothing to write for minutes.
func TestASlowAnswerIsAwaitedWhileThePeerAnswersOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := newHTTPClient(func(context.Context, string, string) (net.Conn, error) {
			near, far := net.Pipe()
			go func() {
				defer far.Close()
				request, _ := http.ReadRequest(bufio.NewReader(far))
				for _, part := range []string{"HTTP/1.1 200 OK\r\n\r\nfirst ", "second"} {
					if request.URL.Path == "/v1/messages" {
						time.Sleep(3 * time.Minute)
					}
					fmt.Fprint(far, part)
				}
			}()
			return near, nil
		})
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://localhost/v1/messages", nil)
		answer, err := client.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		defer answer.Body.Close()
		if body, err := io.ReadAll(answer.Body); err != nil || string(body) != "first second" {
			t.Errorf("got %q, %v", body, err)
		}
	})
}
