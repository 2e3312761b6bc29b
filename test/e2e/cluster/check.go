package cluster

import (
	"fmt"
	"maps"
	"net/url"
	"reflect"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/cli/httpapi"
)

// Check reads history through each of the given peers, waits until every Reader has all of it, and
// checks the record against the promises. No post may be in flight. It returns the longest time
// from a post's first attempt to a delivery of it.
func (l *Ledger) Check(through ...*Node) (slowest time.Duration) {
	l.t.Helper()
	posts := map[string]map[string]*Post{}
	for _, post := range l.Posts() {
		if posts[post.Channel] == nil {
			posts[post.Channel] = map[string]*Post{}
		}
		posts[post.Channel][post.Key] = post
	}
	if len(posts) == 0 {
		l.t.Fatal("the ledger has no posts to check")
	}
	histories := map[string][]httpapi.Message{}
	for _, channel := range slices.Sorted(maps.Keys(posts)) {
		for i, peer := range through {
			history, _ := History(l.t, peer, url.Values{"channel": {channel}})
			if err := CheckHistory(history, posts[channel], l.skipped[channel]...); err != nil {
				l.t.Fatalf("history of %s through %s: %v", channel, peer.Name, err)
			}
			if i > 0 && !reflect.DeepEqual(history, histories[channel]) {
				l.t.Fatalf("%s and %s disagree on the history of %s", through[0].Name, peer.Name, channel)
			}
			histories[channel] = history
		}
	}
	for _, reader := range l.readers {
		l.checkReader(reader, histories)
		for _, delivery := range reader.Deliveries() {
			slowest = max(slowest, delivery.At.Sub(posts[delivery.Channel][delivery.Key].Began))
		}
	}
	return slowest
}

// CheckHistory checks a channel's whole history against its posts, by key: every acknowledged post
// is there as acknowledged, no refused one is, and nothing is there twice or out of order.
func CheckHistory(history []httpapi.Message, posts map[string]*Post, skipped ...uint64) error {
	found, seq := map[string]bool{}, uint64(0)
	for i, message := range history {
		seq++
		for slices.Contains(skipped, seq) {
			seq++
		}
		post := posts[message.Key]
		switch {
		case message.Seq != seq:
			return fmt.Errorf("message %d has seq %d", i+1, message.Seq)
		case i > 0 && message.ID.String() <= history[i-1].ID.String():
			return fmt.Errorf("the ID of #%d does not sort after the one before", message.Seq)
		case post == nil || Payload(message) != post.Text():
			return fmt.Errorf("nobody sent #%d", message.Seq)
		case found[message.Key]:
			return fmt.Errorf("%s was saved twice", message.Key)
		case post.Err != nil && !post.Unsettled:
			return fmt.Errorf("%s was refused, and saved all the same", message.Key)
		case post.Err == nil && (post.Ack.ID != message.ID || post.Ack.Seq != message.Seq):
			return fmt.Errorf("%s was acknowledged as %s #%d, and is %s #%d", post.Key, post.Ack.ID, post.Ack.Seq, message.ID, message.Seq)
		}
		found[message.Key] = true
	}
	for key, post := range posts {
		if post.Err == nil && !found[key] {
			return fmt.Errorf("%s was acknowledged as #%d, and is lost", key, post.Ack.Seq)
		}
		if savers := slices.Compact(slices.Sorted(slices.Values(post.Ack.SavedBy))); post.Err == nil && len(savers) < 2 {
			return fmt.Errorf("%s was acknowledged as saved by %q", key, post.Ack.SavedBy)
		}
	}
	return nil
}

// Payload returns the bytes that were sent.
func Payload(message httpapi.Message) string {
	if message.Text != nil {
		return *message.Text
	}
	return string(message.Base64)
}

// checkReader wants exactly the history after the reader's starting place, in its order.
func (l *Ledger) checkReader(reader *Reader, histories map[string][]httpapi.Message) {
	l.t.Helper()
	want := 0
	next := map[string]uint64{}
	for channel, cursor := range reader.start {
		want, next[channel] = want+len(histories[channel])-int(cursor.Seq), cursor.Seq
	}
	Eventually(l.t, func() error {
		if got := len(reader.Deliveries()); got < want && !reader.Ended() {
			return fmt.Errorf("the reader on %s has %d messages of %d", reader.Name, got, want)
		}
		return nil
	})
	deliveries := reader.Deliveries()
	for _, delivery := range deliveries {
		place, subscribed := next[delivery.Channel]
		history := histories[delivery.Channel]
		if !subscribed || place >= uint64(len(history)) || !reflect.DeepEqual(delivery.Message, history[place]) {
			l.t.Fatalf("the reader on %s got %s #%d (%s) where #%d of history belongs", reader.Name, delivery.Channel, delivery.Seq, delivery.Key, place+1)
		}
		next[delivery.Channel]++
	}
	if len(deliveries) != want {
		l.t.Fatalf("the stream on %s ended after %d messages of %d", reader.Name, len(deliveries), want)
	}
}
