package cli

import (
	"fmt"
	"net/http"
	"testing"
)

func TestAHistoryThatIsCutShortStillTellsOfTheGapAtItsStart(t *testing.T) {
	t.Parallel()
	dir := mockPeer(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Shardline-Reset", "3")
		w.Header().Set("Shardline-Expired-Through", "5")
		fmt.Fprintln(w, `{"channel":"club","seq":6}`)
	})
	start(t, "history", "club", "--json", "--peer", dir).wantFailure("reset to #3", "up to #5")
}

func TestAnAgeCountsFromTheNetworksTime(t *testing.T) {
	t.Parallel()
	dir := mockPeer(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/status" {
			fmt.Fprint(w, `{"time":"2020-02-02T12:00:00Z"}`)
			return
		}
		if query := r.URL.Query(); query.Get("since") != "2020-02-02T11:50:00Z" || query.Get("until") != "2020-02-02T11:59:00Z" {
			t.Errorf("the peer was asked for %v", query)
		}
		fmt.Fprintln(w, `{"end":true}`)
	})
	check(start(t, "history", "club", "--since", "10m", "--until", "1m", "--peer", dir).Wait())
}
