package httpapi

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/proto/chain"
)

func manyChannels() (channels []string) {
	for i := range fewChannels + 8 {
		channels = append(channels, fmt.Sprintf("c%03d", i))
	}
	return channels
}

// Posts, deliveries and both looks at the heads interleave freely.
func TestALevelledBookmarkResumesExactly(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		channels := manyChannels()
		logs, delivered := make([][]shardline.ID, len(channels)), make([]int, len(channels))
		mark, stamp, homeOf := newBookmark(channels), chain.Stamp(1<<56), func(i int) int { return i % 3 }
		heads := func() (heads []shardline.Head) {
			for _, log := range logs {
				if heads = append(heads, shardline.Head{}); len(log) > 0 {
					heads[len(heads)-1] = shardline.Head{Seq: uint64(len(log)), ID: log[len(log)-1]}
				}
			}
			return heads
		}
		var earlier []shardline.Head
		for _, step := range rapid.SliceOfN(rapid.IntRange(0, 99), 100, 300).Draw(t, "steps") {
			switch i := step % 8 * 5; {
			case step < 40:
				stamp += 20_000
				logs[i] = append(logs[i], chain.NewID(stamp, uint32(homeOf(i)), 0, uint64(len(logs[i])+1)))
			case step < 90 && delivered[i] < len(logs[i]):
				mark.set(channels[i], shardline.CursorAt(logs[i][delivered[i]]))
				delivered[i]++
			case step >= 95:
				mark.raise(earlier, heads())
			case step >= 90:
				earlier = heads()
			}
		}
		read := newBookmark(channels)
		if err := read.parse(string(mark.appendText(nil)), nil); err != nil {
			t.Fatal(err)
		}
		for i, log := range logs {
			resumes := int(read.cursors[i].Seq)
			if at := read.levels[i]; at != nil {
				resumes = len(slices.DeleteFunc(slices.Clone(log), func(id shardline.ID) bool { return id.Compare(at.ids[homeOf(i)]) > 0 }))
			}
			if resumes != delivered[i] {
				t.Fatalf("%s resumes after %d, not %d", channels[i], resumes, delivered[i])
			}
		}
	})
}

func FuzzLevelledBookmark(f *testing.F) {
	seed := newBookmark(manyChannels())
	seed.startAfter(chain.NewID(1<<56, 1, 2, 3), func(channel string) int { return int(channel[3] % 4) }, func(string) string { return someEnds(2) })
	seed.set("c007", shardline.Cursor{Seq: 4, TimeMs: 5})
	seed.set("c008", shardline.Cursor{Seq: 4, Epoch: 1, TimeMs: 5, Ends: someEnds(1)})
	seed.set("c009", shardline.Cursor{})
	f.Add(string(seed.appendText(nil)))
	f.Fuzz(func(t *testing.T, text string) {
		first, second := newBookmark(seed.channels), newBookmark(seed.channels)
		if first.parse(text, nil) == nil && (second.parse(string(first.appendText(nil)), nil) != nil || !slices.Equal(first.cursors, second.cursors)) {
			t.Errorf("%q gives %v, and then %v", text, first.cursors, second.cursors)
		}
	})
}

func TestAnIDWithoutLevelsStillResumesManyChannels(t *testing.T) {
	mark := newBookmark(manyChannels())
	raw := slices.Clone(mark.digest)
	for range mark.channels {
		raw = append(raw, 3<<1)
	}
	for range mark.channels {
		raw = binary.AppendVarint(raw, 1000)
	}
	if err := mark.parse(base64.RawURLEncoding.EncodeToString(raw), nil); err != nil || mark.cursors[39] != (shardline.Cursor{Seq: 3, TimeMs: 40_000}) || mark.levelOf(39) != nil {
		t.Errorf("the last channel resumes at %+v: %v", mark.cursors[39], err)
	}
}

func someEnds(forces int) string {
	var ends []chain.End
	for epoch := range forces {
		ends = append(ends, chain.End{Epoch: uint32(epoch), Stamp: chain.Stamp(1<<56 + epoch)})
	}
	return chain.FormatEnds(ends)
}

func TestABookmarkKeepsTheEndsOfItsLevelsCursorsAndStarts(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		channels := manyChannels()[:rapid.SampledFrom([]int{1, 5, 40}).Draw(t, "channels")]
		mark, id, forces := newBookmark(channels), chain.NewID(1<<56, 1, 2, 3), rapid.IntRange(0, 6)
		homeOf, forced := func(channel string) int { return int(channel[3] % 4) }, forces.Draw(t, "forced")
		if len(channels) > fewChannels {
			mark.startAfter(id, homeOf, func(channel string) string { return someEnds(forced * homeOf(channel)) })
		}
		for _, i := range rapid.SliceOf(rapid.IntRange(0, len(channels)-1)).Draw(t, "moved") {
			epoch := forces.Draw(t, "epoch")
			mark.set(channels[i], shardline.Cursor{Seq: 4, Epoch: uint32(epoch), TimeMs: 5, Ends: someEnds(epoch / 2)})
			if epoch == 3 {
				mark.cursors[i], mark.starts[i] = shardline.Cursor{}, new(shardline.AfterID(id).WithEnds(someEnds(forced)))
			}
		}
		read := newBookmark(channels)
		if err := read.parse(string(mark.appendText(nil)), nil); err != nil {
			t.Fatal(err)
		}
		for i := range channels {
			if got, want := read.position(i, homeOf), mark.position(i, homeOf); got != want {
				t.Fatalf("%s resumes at %+v, not %+v", channels[i], got, want)
			}
		}
	})
}
