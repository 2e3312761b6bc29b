package e2e

import (
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/cli/httpapi"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/test/e2e/cluster"
)

const oldRooms, oldPosts = 12, 6

// oldNetwork has the IDs of each room of a network with five shards. Each was forced once, and lost a post then.
type oldNetwork struct {
	ids  [oldRooms][]shardline.ID
	lost [oldRooms]shardline.ID
}

func oldRoom(room int) string { return fmt.Sprint("room-", room) }

// export has five rooms, of different shards, save their posts at the same stamps. Each post has a reaction.
func (n *oldNetwork) export(t *testing.T) (path string) {
	var text strings.Builder
	for room := range oldRooms {
		shard, began := uint32(room%5), chain.StampAt(time.Date(2024, 1, 1, room/5, 0, 0, 0, time.UTC))
		if room >= 10 {
			began += chain.Stamp(room) << 32
		}
		n.lost[room] = chain.NewID(began+1<<20, shard, 0, 4)
		for seq := uint64(1); seq <= oldPosts; seq++ {
			epoch := uint32(seq / 4)
			id := chain.NewID(began+chain.Stamp(epoch)<<24+chain.Stamp(seq), shard, epoch, seq)
			n.ids[room] = append(n.ids[room], id)
			fmt.Fprintf(&text, `{"id":"%v","channel":%q,"seq":%d,"user":"ada","time":%q,"text":"post"}`+"\n", id, oldRoom(room), seq, id.Time().Format(time.RFC3339Nano))
			fmt.Fprintf(&text, `{"channel":%q,"name":"like","about":"%v","user":"ben","time":"2025-01-01T00:00:00Z","text":"%d"}`+"\n", oldRoom(room), id, seq)
		}
	}
	path = filepath.Join(t.TempDir(), "export.jsonl")
	cluster.WriteFile(path, text.String()+`{"end":true}`)
	return path
}

func seqsFrom(first, last uint64) (seqs []uint64) {
	for seq := first; seq <= last; seq++ {
		seqs = append(seqs, seq)
	}
	return seqs
}

func readSeqs(t *testing.T, peer *shardline.Peer, query shardline.Query) (seqs []uint64, reset *shardline.Cursor) {
	history := peer.History(patient(t), query)
	for message, err := range history.Messages() {
		seqs = append(seqs, cluster.Must(message, err).Seq)
	}
	return seqs, history.End().Reset
}

// resumed returns what a reader holds in the end, who had the old network's messages up to a seq, or -1 after a gap or a repeat.
func resumed(t *testing.T, peer *shardline.Peer, channel string, from shardline.Position, had uint64) (kept int) {
	subscription := cluster.Must(peer.Subscribe(patient(t), map[string]shardline.Position{channel: from}))
	defer subscription.Close()
	kept = int(had)
	for event, err := range subscription.Events(patient(t)) {
		switch must(err); event.Kind {
		case shardline.EventReset:
			had = min(had, event.Cursor.Seq)
			kept = int(had)
		case shardline.EventMessage:
			if had++; event.Message.Seq != had {
				return -1
			} else if had == oldPosts {
				return kept
			}
		}
	}
	return -1
}

func TestAnIDFromBeforeAnImportGivesTheRightAnswerAResetOrAnError(t *testing.T) {
	t.Parallel()
	c, old := cluster.Up(t, cluster.Size{Shards: 3, Bridges: 3, Peers: 1}), new(oldNetwork)
	c.Operate("import", old.export(t))
	ada := c.Open(c.Options("ada"))
	check := func() {
		for room, ids := range old.ids {
			for _, id := range ids {
				checkOldID(t, c, ada, oldRoom(room), id)
			}
			checkLostID(t, ada, oldRoom(room), old.lost[room])
			old.checkOtherRoomsIDs(t, ada, room)
		}
	}
	check()
	// A home cannot tell that an ID is lost, if some channel may have had it until it expired.
	c.Operate("network", "limit", "dm/", "--prefix", "--retention", "1s", "--yes")
	for _, channel := range c.Channels("dm/") {
		cluster.Must(ada.Send(patient(t), channel, nil))
		cluster.Eventually(t, func() error {
			seqs, _ := readSeqs(t, ada, shardline.Query{Channel: channel})
			return holds(len(seqs) == 0, "the post has not expired")
		})
	}
	check()
	for room, ids := range old.ids {
		ack, err := ada.Delete(patient(t), oldRoom(room), ids[4])
		messages, _ := cluster.History(t, c.Peers[0], url.Values{"channel": {oldRoom(room)}})
		if deleted := slices.IndexFunc(messages, func(m httpapi.Message) bool { return m.Deleted }); err == nil && deleted != 4 ||
			err != nil && (deleted != -1 || !errors.Is(err, shardline.ErrInvalid)) {
			t.Errorf("a deletion in room %d got %+v and %v, and has deleted #%d", room, ack, err, deleted+1)
		}
	}
}

func checkOldID(t *testing.T, c *cluster.Cluster, ada *shardline.Peer, channel string, id shardline.ID) {
	seq := id.Seq()
	name := fmt.Sprintf("#%d of %s", seq, channel)
	if seqs, reset := readSeqs(t, ada, shardline.Query{Channel: channel, After: id}); reset != nil || !slices.Equal(seqs, seqsFrom(seq+1, oldPosts)) {
		t.Errorf("after %s come %v, with the reset %v", name, seqs, reset)
	}
	if seqs, _ := readSeqs(t, ada, shardline.Query{Channel: channel, Before: id}); !slices.Equal(seqs, seqsFrom(1, seq-1)) {
		t.Errorf("before %s come %v", name, seqs)
	}
	if messages, _ := cluster.History(t, c.Peers[0], url.Values{"channel": {channel}, "after": {id.String()}}); len(messages) != int(oldPosts-seq) {
		t.Errorf("over HTTP, %d messages come after %s", len(messages), name)
	}
	if message, err := ada.Message(patient(t), channel, id); message.Seq != seq && !errors.Is(err, shardline.ErrNotFound) {
		t.Errorf("%s is found as %+v, with %v", name, message, err)
	}
	state, err := ada.State(patient(t), shardline.StateQuery{Channel: channel, About: []shardline.ID{id}})
	if !errors.Is(err, shardline.ErrInvalid) && (len(state.Entries) != 1 || string(state.Entries[0].Value) != fmt.Sprint(seq)) {
		t.Errorf("the state about %s is %+v, with %v", name, state.Entries, err)
	}
	for _, from := range []shardline.Position{shardline.AfterID(id), shardline.At(shardline.CursorAt(id))} {
		if seq < oldPosts && resumed(t, ada, channel, from, seq) < 0 {
			t.Errorf("a subscription from %+v, which is %s, has a gap or a repeat", from, name)
		}
	}
}

func checkLostID(t *testing.T, ada *shardline.Peer, channel string, lost shardline.ID) {
	if seqs, reset := readSeqs(t, ada, shardline.Query{Channel: channel, After: lost}); reset == nil || reset.Seq >= lost.Seq() {
		t.Errorf("after the lost post of %s come %v, with the reset %v", channel, seqs, reset)
	}
	for _, from := range []shardline.Position{shardline.AfterID(lost), shardline.At(shardline.CursorAt(lost))} {
		if kept := resumed(t, ada, channel, from, lost.Seq()); kept < 0 || kept >= int(lost.Seq()) {
			t.Errorf("a subscriber of %s from %+v keeps %d messages", channel, from, kept)
		}
	}
}

// checkOtherRoomsIDs is for a reader who has had all the room's messages up to another room's ID.
func (n *oldNetwork) checkOtherRoomsIDs(t *testing.T, ada *shardline.Peer, room int) {
	for _, id := range n.ids[(room+1)%oldRooms] {
		had, _ := slices.BinarySearchFunc(n.ids[room], id, shardline.ID.Compare)
		seqs, reset := readSeqs(t, ada, shardline.Query{Channel: oldRoom(room), After: id})
		if reset != nil {
			had = min(had, int(reset.Seq))
		}
		if !slices.Equal(seqs, seqsFrom(uint64(had)+1, oldPosts)) {
			t.Errorf("a reader with %d posts of room %d gets %v after the next room's #%d", had, room, seqs, id.Seq())
		}
	}
}

func TestAMarkerFromBeforeAnImportCountsRightOrIsReset(t *testing.T) {
	t.Parallel()
	c, old := cluster.Up(t, cluster.Size{Shards: 3, Bridges: 3, Peers: 1}), new(oldNetwork)
	c.Operate("import", old.export(t))
	ada := c.Open(c.Options("ada"))
	for room, ids := range old.ids {
		for _, id := range []shardline.ID{ids[1], ids[oldPosts-1], old.lost[room]} {
			marker := shardline.Head{Channel: oldRoom(room), Seq: id.Seq(), ID: id, Posts: id.Seq()}
			watch := cluster.Must(ada.Watch([]string{marker.Channel}, shardline.WatchOptions{}))
			must(watch.Mark(marker))
			for event, err := range watch.Events(patient(t)) {
				if must(err); event.Kind == shardline.EventReset {
					marker = event.Head
				} else if event.Kind == shardline.EventHead {
					if event.Head.Posts != oldPosts || marker.Posts != marker.Seq || marker.Seq > id.Seq() || id == old.lost[room] && marker.Seq > 3 {
						t.Errorf("the marker at %v ends as %+v, beside the head %+v", id, marker, event.Head)
					}
					break
				}
			}
			watch.Close()
		}
	}
}

func TestPlacesThatOnlyTheOldNetworkCanReadAreRefusedAfterAMove(t *testing.T) {
	t.Parallel()
	old := cluster.Up(t, cluster.Size{Shards: 2, Bridges: 3, Peers: 1})
	ada, wide := old.Open(old.Options("ada")), url.Values{}
	var last shardline.ID
	for room := range 40 {
		wide.Add("channel", oldRoom(room))
		last = cluster.Must(ada.Send(patient(t), oldRoom(room), nil)).ID
	}
	wide.Set("after", last.String())
	stream := cluster.Must(old.Peers[0].Client.Events(patient(t), wide, ""))
	place := cluster.Must(stream.Next()).ID
	stream.Close()
	query := shardline.StateQuery{Channel: oldRoom(0)}
	must(ada.SetState(patient(t), query.Channel, shardline.StateKey{Name: "topic"}, []byte("first")))
	cursor := cluster.Must(ada.State(patient(t), query)).Cursor
	tail := cluster.Must(old.Open(old.OptionsWith("backend", access.Grant{Tail: true}, time.Hour)).Tail(patient(t), shardline.TailNow))
	tail.Close()

	// The room stays in its shard, so the write keeps its ID.
	next, _ := move(t, old, 2)
	cluster.Must(next.Peers[0].Client.Events(patient(t), wide, place)).Close()
	ada = next.Open(next.Options("ada"))
	for _, err := range ada.FollowState(patient(t), query, cursor) {
		if !errors.Is(err, shardline.ErrStateReset) {
			t.Errorf("a follower of state gets %v", err)
		}
		break
	}
	for _, err := range ada.FollowState(patient(t), query, cluster.Must(ada.State(patient(t), query)).Cursor) {
		must(err)
		break
	}
	if _, err := ada.Tail(patient(t), tail.Cursor()); !errors.Is(err, shardline.ErrInvalid) {
		t.Errorf("a tail gets %v", err)
	}

	grown, _ := move(t, next, 7)
	if _, err := grown.Peers[0].Client.Events(patient(t), wide, place); err == nil || !strings.Contains(err.Error(), "another number of shards") {
		t.Errorf("a stream of many channels resumes with %v", err)
	}
}

// withoutHomes returns a wide stream's id as a peer of 0.9.0 writes it, whose first level does not begin with a digest.
func withoutHomes(id string) string {
	const countAt, numbersInAnID = 5, 5
	raw := cluster.Must(base64.RawURLEncoding.DecodeString(id[1:]))
	rest := raw[countAt+1:]
	for range numbersInAnID {
		_, size := binary.Uvarint(rest)
		rest = rest[size:]
	}
	return "." + base64.RawURLEncoding.EncodeToString(slices.Concat(raw[:countAt], []byte{raw[countAt] - 1}, rest))
}

func TestAWideStreamsIDOfRelease090IsResetAfterAMoveAndOnlyThen(t *testing.T) {
	t.Parallel()
	const rooms = 40
	old, wide := cluster.Up(t, cluster.Size{Shards: 2, Bridges: 3, Peers: 1}), url.Values{}
	for room := range rooms {
		wide.Add("channel", oldRoom(room))
	}
	postInEach := func(c *cluster.Cluster) (last shardline.Ack) {
		ada := c.Open(c.Options("ada"))
		defer ada.Close()
		for _, room := range wide["channel"] {
			last = cluster.Must(ada.Send(patient(t), room, nil))
		}
		return last
	}
	wide.Set("after", postInEach(old).ID.String())
	stream := cluster.Must(old.Peers[0].Client.Events(patient(t), wide, ""))
	place := withoutHomes(cluster.Must(stream.Next()).ID)
	stream.Close()
	// resume follows a reader that has had the first post of each room, until it has them all.
	resume := func(c *cluster.Cluster) (resets int) {
		head, had := postInEach(c).Seq, map[string]uint64{}
		for _, room := range wide["channel"] {
			had[room] = 1
		}
		stream := cluster.Must(c.Peers[0].Client.Events(patient(t), wide, place))
		defer stream.Close()
		for left := rooms; left > 0; {
			var data struct {
				httpapi.Notice
				Seq uint64
			}
			event := cluster.Must(stream.Next())
			switch must(json.Unmarshal(event.Data, &data)); event.Kind {
			case httpapi.EventReset:
				had[data.Channel], resets = min(had[data.Channel], data.Cursor.Seq), resets+1
			case httpapi.EventMessage:
				if had[data.Channel]++; data.Seq != had[data.Channel] {
					t.Fatalf("%s has #%d in place of #%d", data.Channel, data.Seq, had[data.Channel])
				} else if data.Seq == head {
					left--
				}
			}
		}
		return resets
	}
	if resets := resume(old); resets > 0 {
		t.Errorf("its own network gives %d resets", resets)
	}
	grown, _ := move(t, old, 7)
	resume(grown)
}
