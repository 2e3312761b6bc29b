package e2e

import (
	"bufio"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/e2e/cluster"
)

// pagedState is a network whose snapshots have three pages of entries in one channel.
type pagedState struct {
	*rollback
	query shardline.StateQuery
}

const pagedEntries = 90

func newPagedState(t *testing.T, entries int) pagedState {
	r := newRollback(t)
	s := pagedState{r, shardline.StateQuery{Channel: r.channels[0]}}
	for i := range entries {
		s.set(i, 'k')
	}
	r.snapshot(3)
	return s
}

func (s pagedState) set(i int, mark byte) {
	value := make([]byte, shardline.MaxValueBytes)
	value[0] = mark
	cluster.Eventually(s.t, func() error {
		return s.writer.SetState(patient(s.t), s.query.Channel, shardline.StateKey{Name: fmt.Sprintf("%03d", i)}, value)
	})
}

func TestAReadOfStateFailsIfARollbackTakesWhatAnEarlierPageHad(t *testing.T) {
	t.Parallel()
	s := newPagedState(t, pagedEntries)
	s.set(0, 'l')
	s.set(pagedEntries-1, 'l')
	var pages int
	var ended error
	for _, ended = range s.open(0, nil).StatePages(patient(t), s.query) {
		if pages++; pages == 1 {
			s.restore(3)
		}
	}
	if !errors.Is(ended, shardline.ErrUnavailable) {
		t.Errorf("the read ended after %d pages with %v", pages, ended)
	}
}

func TestAFollowerIsResetIfARollbackTakesWhatOnlyALaterPageOfItsReadHad(t *testing.T) {
	t.Parallel()
	s := newPagedState(t, pagedEntries)
	reader := s.open(0, nil)
	var last shardline.ChannelState
	for page, err := range reader.StatePages(patient(t), s.query) {
		if must(err); last.Cursor == "" {
			s.set(pagedEntries-1, 'l')
		}
		last = page
	}
	for changes, err := range reader.FollowState(patient(t), s.query, last.Cursor) {
		if err != nil || len(changes.Entries) != 1 {
			t.Errorf("before the rollback, a follower gets %d changes and %v", len(changes.Entries), err)
		}
		break
	}
	s.restore(3)
	for _, err := range reader.FollowState(patient(t), s.query, last.Cursor) {
		if !errors.Is(err, shardline.ErrStateReset) {
			t.Errorf("a follower with the value %q gets %v", last.Entries[len(last.Entries)-1].Value[0], err)
		}
		break
	}
}

func TestAFollowerFromAnOlderCursorIsResetIfARollbackTakesWhatALaterReadHad(t *testing.T) {
	t.Parallel()
	s := newPagedState(t, 1)
	quiet, overtaken, rereader := s.open(0, nil), s.open(0, nil), s.open(0, nil)
	read := func(peer *shardline.Peer) shardline.StateCursor {
		return cluster.Must(peer.State(patient(t), s.query)).Cursor
	}
	follow := func(name string, peer *shardline.Peer, from shardline.StateCursor, want error) {
		for _, err := range peer.FollowState(patient(t), s.query, from) {
			if !errors.Is(err, want) {
				t.Errorf("%s gets %v, not %v", name, err, want)
			}
			break
		}
	}
	older := read(quiet)
	s.set(1, 'l')
	for _, peer := range []*shardline.Peer{quiet, overtaken, rereader} {
		read(peer)
	}
	s.set(2, 'l')
	follow("a follower before the rollback", rereader, older, nil)
	s.restore(3)
	follow("a follower", quiet, older, shardline.ErrStateReset)
	follow("one that has read again", quiet, read(quiet), nil)
	s.set(3, 'n')
	read(overtaken)
	follow("one that has also read a later write", overtaken, older, shardline.ErrStateReset)
	follow("one that has read nothing lost", s.open(0, nil), older, nil)
}

func TestAnHTTPFollowerIsResetIfARollbackTakesThePartOfABatchThatItHad(t *testing.T) {
	t.Parallel()
	s := newPagedState(t, 1)
	older := cluster.Must(s.writer.State(patient(t), s.query)).Cursor
	s.set(1, 'l')
	s.set(2, 'l')
	// resume returns the first event after ready, and the id that a browser has by then.
	resume := func(from string) (event, id string) {
		address := s.Peers[0].Client.API + "/v1/state/changes?" + url.Values{"channel": {s.query.Channel}, "after": {from}}.Encode()
		request := cluster.Must(http.NewRequestWithContext(patient(t), http.MethodGet, address, nil))
		request.Header.Set("Authorization", "Bearer "+s.Peers[0].Client.Token)
		response, err := http.DefaultClient.Do(request)
		must(err)
		defer response.Body.Close()
		for lines := bufio.NewScanner(response.Body); lines.Scan(); {
			if field, value, _ := strings.Cut(lines.Text(), ": "); field == "id" {
				id = value
			} else if field == "event" && value != "ready" {
				return value, id
			}
		}
		return response.Status, id
	}
	_, amid := resume(string(older))
	if event, _ := resume(amid); event != "entry" {
		t.Errorf("before the rollback it gets %s", event)
	}
	s.restore(3)
	s.set(3, 'n')
	if event, _ := resume(amid); event != "reset" {
		t.Errorf("after the rollback it gets %s", event)
	}
}

func TestAListingOfEntriesFailsIfARollbackTakesWhatAnEarlierPageHad(t *testing.T) {
	t.Parallel()
	// A listing reads two pages ahead.
	const entries = 4*wire.MaxTailBytes/shardline.MaxValueBytes + 1
	s := newPagedState(t, entries)
	s.set(0, 'l')
	var got int
	var ended error
	for _, ended = range s.Open(s.OptionsWith("backend", access.Grant{Tail: true}, time.Hour)).Entries(patient(t), shardline.StateFilter{}) {
		if got++; got == 1 {
			s.restore(3)
		}
	}
	if !errors.Is(ended, shardline.ErrUnavailable) {
		t.Errorf("the listing ended after %d entries with %v", got, ended)
	}
}

func TestAnExportFailsIfARollbackComesBetweenItsMessagesAndItsEntries(t *testing.T) {
	t.Parallel()
	s := newPagedState(t, 1)
	// The send keys of replaced writes come between the two, and these fill the output's buffers.
	var writers sync.WaitGroup
	for writer := range 20 {
		writers.Go(func() {
			for range 100 {
				_ = s.writer.SetState(patient(t), s.query.Channel, shardline.StateKey{Name: fmt.Sprint(writer)}, nil)
			}
		})
	}
	writers.Wait()
	cluster.Must(s.writer.Send(patient(t), s.query.Channel, []byte("lost")))
	s.writer.Close()
	var complaint strings.Builder
	export := exec.CommandContext(t.Context(), cluster.Binary(t), "export", "--state", "--dir", s.Dir)
	export.Stderr = &complaint
	lines := bufio.NewScanner(cluster.Must(export.StdoutPipe()))
	must(export.Start())
	for lines.Scan() {
		if strings.Contains(lines.Text(), `"ended"`) {
			break
		}
	}
	s.restore(3)
	for lines.Scan() {
		wantNoText(t, lines.Text(), `"end":true`)
	}
	if err := export.Wait(); err == nil || !strings.Contains(complaint.String(), "restored during the") {
		t.Errorf("the export ended with %v and %q", err, &complaint)
	}
}
