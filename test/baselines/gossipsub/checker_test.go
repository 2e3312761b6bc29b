package main

import (
	"maps"
	"testing"
	"time"
)

func TestCheckerCountsEveryBreach(t *testing.T) {
	var posts []post
	for index := range uint64(6) {
		posts = append(posts, post{Index: index, Bytes: 100, Channel: "c"})
	}
	start, c := time.Now(), newChecker(1, posts[:5])
	c.receive(posts[1].payload(1), start)
	c.receive(posts[0].payload(1), start)
	c.receive(posts[1].payload(1), start)
	c.receive(posts[2].payload(1), start.Add(promise+1))
	c.receive(posts[3].payload(2), start)
	c.receive(posts[5].payload(1), start)
	own := c.record(start)
	if want := (map[string]int{"misordered": 1, "duplicated": 1, "late": 1, "lost": 2}); !maps.Equal(own.Broken, want) || len(own.Waits) != 3 {
		t.Errorf("got %+v, want %v and three deliveries", own, want)
	}
}
