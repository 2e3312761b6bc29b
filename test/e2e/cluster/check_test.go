package cluster

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/cli/httpapi"
	"github.com/shardline/shardline/internal/proto/chain"
)

func TestCheckHistoryCatchesEachBrokenPromise(t *testing.T) {
	type record struct {
		history []httpapi.Message
		posts   map[string]*Post
	}
	for verdict, spoil := range map[string]func(*record){
		"":                 func(*record) {},
		"is lost":          func(r *record) { r.history = r.history[:2] },
		"has seq":          func(r *record) { r.history = r.history[1:] },
		"does not sort":    func(r *record) { r.history[2].ID = r.history[1].ID },
		"nobody sent":      func(r *record) { r.history[1].Text = new("altered") },
		"saved twice":      func(r *record) { r.history[2].Key, r.history[2].Text = r.history[0].Key, r.history[0].Text },
		"was refused":      func(r *record) { r.posts["1"].Err = errors.New("refused") },
		"acknowledged as ": func(r *record) { r.posts["1"].Ack.Seq = 9 },
		"saved by":         func(r *record) { r.posts["1"].Ack.SavedBy = []string{"a", "a"} },
	} {
		r := record{posts: map[string]*Post{}}
		for seq := uint64(1); seq <= 3; seq++ {
			post := &Post{Key: fmt.Sprint(seq), Ack: httpapi.Ack{ID: chain.NewID(chain.Stamp(seq), 0, 0, seq), Seq: seq, SavedBy: []string{"a", "b"}}}
			r.posts[post.Key] = post
			r.history = append(r.history, httpapi.Message{ID: post.Ack.ID, Seq: seq, Key: post.Key, Text: new(post.Text())})
		}
		spoil(&r)
		if err := CheckHistory(r.history, r.posts); (err == nil) != (verdict == "") || err != nil && !strings.Contains(err.Error(), verdict) {
			t.Errorf("want %q, got %v", verdict, err)
		}
	}
}
