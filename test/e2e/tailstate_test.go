package e2e

import (
	"errors"
	"fmt"
	"net/url"
	"strings"
	"testing"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/cli/httpapi"
	"github.com/shardline/shardline/test/e2e/cluster"
)

func TestAnEditReachesTheTailAndTheExportUntilItsUserIsErased(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 2, Bridges: 3, Peers: 1})
	backend, ada := c.Peers[0], c.Open(c.Options("ada"))
	events := cluster.Must(backend.Client.Tail(patient(t), url.Values{"state": {"true"}, "state_except": {"read/"}}, ""))
	defer events.Close()
	nextChange := func() httpapi.StateChange {
		for {
			if event := cluster.Must(events.Next()); event.Kind == "state" {
				return parseLines[httpapi.StateChange](string(event.Data))[0]
			}
		}
	}
	id := cluster.Must(c.Open(c.Options("bob")).Send(patient(t), "edits", []byte("harmless"))).ID
	must(ada.SetState(patient(t), "edits", shardline.StateKey{Name: "read/edits"}, []byte("1")))
	must(ada.SetState(patient(t), "edits", shardline.StateKey{Name: "m/edit", About: id}, []byte("offensive")))
	if got := nextChange(); got.Channel != "edits" || got.Name != "m/edit" || got.User != "ada" || got.About != id || *got.Text != "offensive" {
		t.Errorf("the tail has %+v", got)
	}
	for args, end := range map[string]string{"": `1}`, "--state": `1,"entries":2}`, "--user ada": `0,"entries":2}`, "--user bob": `1}`} {
		text := c.Operate(strings.Fields("export " + args)...)
		if wantText(t, text, `{"end":true,"messages":`+end); strings.Contains(text, fmt.Sprintf(`"about":"%v","text":"offensive"`, id)) != strings.Contains(end, "entries") {
			t.Errorf("export %s gave %s", args, text)
		}
	}
	c.Operate("erase", "ada", "--yes")
	if got := nextChange(); !got.Cleared || got.Name != "m/edit" || got.User != "ada" || got.About != id {
		t.Errorf("after the erasure the tail has %+v", got)
	}
	wantText(t, c.Operate("export", "--state"), `{"end":true,"messages":1,"keys":2}`)
	wantText(t, c.Operate("export", "--state", "--keys=false"), `{"end":true,"messages":1}`)

	if found, end := cluster.History(t, backend, url.Values{"channel": {"edits"}, "id": {id.String()}}); len(found) != 1 || found[0].ID != id || !end.End {
		t.Errorf("the message's ID gave %+v", found)
	}
	_, err := backend.Client.History(patient(t), url.Values{"channel": {"other"}, "id": {id.String()}}, nil)
	if problem, _ := errors.AsType[*httpapi.Problem](err); problem == nil || problem.Code != httpapi.CodeNotFound {
		t.Errorf("in another channel it gave %v", err)
	}
}

// The tail holds the first value, and never sees the second, which is the one that the erasure deletes.
func TestATailLearnsWhichEntryAnErasureHasRemovedFromBridgesThatNeverKnewItsName(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	ada := c.Open(c.Options("ada"))
	key := shardline.StateKey{Name: "status", About: cluster.Must(c.Open(c.Options("bob")).Send(patient(t), "club", nil)).ID}
	nextChange := func(after string) (httpapi.StateChange, string) {
		events := cluster.Must(c.Peers[0].Client.Tail(patient(t), url.Values{"state": {"true"}, "after": {after}}, ""))
		defer events.Close()
		for {
			if event := cluster.Must(events.Next()); event.Kind == "state" {
				return parseLines[httpapi.StateChange](string(event.Data))[0], event.ID
			}
		}
	}
	must(ada.SetState(patient(t), "club", key, []byte("first")))
	first, place := nextChange("start")
	must(ada.SetState(patient(t), "club", key, []byte("second")))
	c.Operate("erase", "ada", "--yes")
	for _, bridge := range c.Bridges {
		bridge.Kill()
		bridge.Wipe()
		bridge.Start()
		c.AwaitHealthy()
	}
	// The hash is the first 12 bytes of the name's SHA-256.
	got, place := nextChange(place)
	if !got.Deletes.IsZero() && got.Deletes == first.ID {
		// The erasure found the first value before its purge.
		got, _ = nextChange(place)
	}
	if !got.Cleared || got.User != "ada" || got.About != key.About || got.Name != key.Name && got.NameHash != "BzwWNMSWzbZJ0a_g" {
		t.Errorf("the tail gets %+v", got)
	}
	if got.NameHash != "" && got.NameHash != shardline.HashStateName(key.Name) {
		t.Errorf("the name's hash is not %q", got.NameHash)
	}
}
