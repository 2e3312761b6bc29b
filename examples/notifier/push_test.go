package main

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/test/rig/testnet"
)

func TestOnlyAnAbsentUserGetsAPushAlsoAfterTheServiceHasFailed(t *testing.T) {
	n, pushed := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3}), make(chan push, 10)
	var requests atomic.Int32
	service := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var one push
		if json.NewDecoder(r.Body).Decode(&one) != nil || requests.Add(1) == 1 {
			w.WriteHeader(http.StatusServiceUnavailable)
		} else {
			pushed <- one
		}
	}))
	defer service.Close()
	options := n.Options()
	options.Dir, options.Grant = t.TempDir(), func(_ context.Context, device string) (string, error) {
		key, _ := identity.Parse(device)
		return access.Issue(n.Issuer, "notifier", access.Grant{Identity: key, Tail: true, Presence: true}, time.Now(), time.Hour)
	}
	ctx, stop := context.WithCancel(testnet.Context(t))
	var running sync.WaitGroup
	running.Go(func() { t.Log(run(ctx, options, service.URL)) })
	defer running.Wait()
	defer stop()
	testnet.Eventually(t, "the tail has begun", func() bool {
		text, _ := os.ReadFile(filepath.Join(options.Dir, "queue.jsonl"))
		return len(text) > 0
	})
	ada := n.Peer(t)
	ack, err := ada.Send(ctx, "club", []byte("@"+ada.Status().User+" and @"+strings.Repeat("x", shardline.MaxNameBytes+1)+" greet @bob"))
	if err != nil {
		t.Fatal(err)
	}
	select {
	case got := <-pushed:
		if got != (push{"bob", "club", ack.ID}) {
			t.Errorf("the first push is %+v", got)
		}
	case <-ctx.Done():
		t.Error("no push has come")
	}
}
