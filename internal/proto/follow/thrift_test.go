package follow

import (
	"testing"
	"time"
)

func TestOnlyCostlyChannelsWaitForARound(t *testing.T) {
	for name, c := range map[string]struct {
		audience     int
		gap          time.Duration
		posts, least int
		most         int
	}{
		"a club in a flood":               {99, time.Millisecond, 1000, 1000, 1000},
		"a quick exchange before 900":     {900, 300 * time.Millisecond, 20, 20, 20},
		"900 in a flood":                  {900, 10 * time.Millisecond, 1000, 17, 20},
		"the town square":                 {150_000, 60 * time.Millisecond, 1000, 1, 1},
		"the town square, now and then":   {150_000, silence, 10, 10, 10},
		"a large channel, once a second ": {5000, time.Second, 100, 1, 1},
	} {
		var thrift Thrift
		prompt := 0
		for i := range c.posts {
			if thrift.Prompt(time.Duration(i)*c.gap, 1, c.audience) {
				prompt++
			}
		}
		if prompt < c.least || prompt > c.most {
			t.Errorf("%s: %d of %d posts went at once", name, prompt, c.posts)
		}
	}
}

func TestNoBridgeMayHoldAClubsTalk(t *testing.T) {
	if Optional(clubSize-1) || !Optional(clubSize) {
		t.Error("only the talk of a larger channel may wait")
	}
}
