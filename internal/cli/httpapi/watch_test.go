package httpapi

import (
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardline/shardline"
)

func TestAWatchEventIsSentAlthoughTheNextNeverComes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := httptest.NewRecorder()
		out := openStream(w, nil, func() {})
		defer out.close()
		out.watchEvent(shardline.WatchEvent{Kind: shardline.EventHead}, true)
		time.Sleep(time.Second)
		out.mu.Lock()
		defer out.mu.Unlock()
		if !strings.Contains(w.Body.String(), "event: head") {
			t.Errorf("the client has only %q", w.Body)
		}
	})
}
