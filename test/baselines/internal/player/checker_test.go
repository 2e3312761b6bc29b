package player

import (
	"maps"
	"testing"
	"time"
)

func TestCheckerCountsEveryBreach(t *testing.T) {
	var posts []Post
	for index := range uint64(6) {
		posts = append(posts, Post{Index: index, Bytes: 100, Channel: "c"})
	}
	start, c := time.Now(), NewChecker(1, posts[:5])
	c.Receive(posts[1].Payload(1), start)
	c.Receive(posts[0].Payload(1), start)
	c.Receive(posts[1].Payload(1), start)
	c.Receive(posts[2].Payload(1), start.Add(promise+1))
	c.Receive(posts[3].Payload(2), start)
	c.Receive(posts[5].Payload(1), start)
	own := c.record(start)
	if want := (map[string]int{"misordered": 1, "duplicated": 1, "late": 1, "lost": 2}); !maps.Equal(own.Broken, want) || len(own.Waits) != 3 {
		t.Errorf("got %+v, want %v and three deliveries", own, want)
	}
}
