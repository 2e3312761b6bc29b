package httpapi

import (
	"encoding/base64"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/shardline/shardline"
)

func TestABookmarkResumesOnlyItsOwnChannels(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		channels := rapid.SliceOfNDistinct(rapid.StringN(1, -1, 128), 2, 50, rapid.ID).Draw(t, "channels")
		slices.Sort(channels)
		written, read := newBookmark(channels), newBookmark(channels)
		for _, channel := range channels {
			written.set(channel, shardline.Cursor{Seq: rapid.Uint64Max(1<<40).Draw(t, "seq"), Epoch: rapid.Uint32Max(4095).Draw(t, "epoch")})
		}
		text := string(written.appendText(nil))
		if err := read.parse(text, nil); err != nil || !slices.Equal(read.cursors, written.cursors) {
			t.Fatalf("%s gives %v, not %v: %v", text, read.cursors, written.cursors, err)
		}
		renamed := slices.Clone(channels)
		renamed[0] += "x"
		if newBookmark(channels[1:]).parse(text, nil) == nil || newBookmark(renamed).parse(text, nil) == nil || read.parse(text[:len(text)-2], nil) == nil {
			t.Fatalf("%s resumes other channels, or does so when it is cut short", text)
		}
	})
}

func FuzzBookmark(f *testing.F) {
	channels := []string{"a", "b"}
	f.Add(string(newBookmark(channels).appendText(nil)))
	f.Fuzz(func(t *testing.T, text string) {
		first, second := newBookmark(channels), newBookmark(channels)
		if first.parse(text, nil) != nil {
			return
		}
		if err := second.parse(string(first.appendText(nil)), nil); err != nil || !slices.Equal(first.cursors, second.cursors) {
			t.Errorf("%q gives %v, and then %v: %v", text, first.cursors, second.cursors, err)
		}
	})
}

func FuzzHistoryQuery(f *testing.F) {
	f.Add("channel=a&after=start&before=01ARZ3NDEKTSV4RRFFQ69G5FAV&since=2027-01-05T09:00:00Z&limit=5&order=desc")
	f.Fuzz(func(t *testing.T, text string) {
		query, err := parseHistoryQuery(text)
		if err == nil && query.Limit < 0 || err != nil && problemOf(err).Code != CodeInvalid {
			t.Errorf("%q gives %+v: %v", text, query, err)
		}
	})
}

func TestABookmarkKeepsItsCursorsTimes(t *testing.T) {
	channels := []string{"a", "b", "c", "d"}
	written, read := newBookmark(channels), newBookmark(channels)
	written.cursors = []shardline.Cursor{{Seq: 7, TimeMs: 1_800_000_000_000}, {}, {Seq: 2}, {Seq: 9, Epoch: 1, TimeMs: 1_700_000_000_000}}
	text := string(written.appendText(nil))
	if err := read.parse(text, nil); err != nil || !slices.Equal(read.cursors, written.cursors) || read.parse(text[:len(text)-2], nil) == nil {
		t.Errorf("%s gives %v, or is taken when it is cut short: %v", text, read.cursors, err)
	}
}

func TestABookmarkKeepsTheStartOfEachChannelWithoutACursor(t *testing.T) {
	at := time.UnixMilli(1_800_000_000_000)
	starts := []shardline.Position{
		shardline.Start(), shardline.Last(3).AsOf(at), shardline.AfterID(shardline.ID{1, 2, 3}), shardline.Now().AsOf(at),
		shardline.At(shardline.Cursor{Seq: 4, Epoch: 1, TimeMs: 5}),
	}
	for _, channels := range [][]string{manyChannels()[:7], manyChannels()} {
		written, read, placed := newBookmark(channels), newBookmark(channels), map[string]shardline.Position{}
		for i, channel := range channels {
			placed[channel] = starts[i%len(starts)].Newest(9)
		}
		written.begin(nil, placed)
		text := string(written.appendText(nil))
		if err := read.parse(text, nil); err != nil || newBookmark(channels).parse(text[:len(text)-2], nil) == nil {
			t.Fatalf("%s is refused, or taken when it is cut short: %v", text, err)
		}
		for i, channel := range channels {
			if got := read.position(i, func(string) int { return 0 }); got != starts[i%len(starts)] {
				t.Errorf("%s resumes at %+v", channel, got)
			}
		}
	}
}

func TestAnIDOfRelease030ResumesAChannelWithoutACursorAsOfItsTime(t *testing.T) {
	mark, at := newBookmark([]string{"a", "b", "c"}), time.UnixMilli(1_800_000_000_000)
	raw := binary.AppendVarint(binary.AppendVarint(append(slices.Clone(mark.digest), 1, 0, 7<<1, 1, 0), 1000), at.UnixMilli())
	if err := mark.parse(base64.RawURLEncoding.EncodeToString(raw), map[string]shardline.Position{"a": shardline.Last(2), "c": shardline.Start()}); err != nil {
		t.Fatal(err)
	}
	for i, want := range []shardline.Position{shardline.Last(2).AsOf(at), shardline.At(shardline.Cursor{Seq: 7, TimeMs: 1000}), shardline.Start()} {
		if got := mark.position(i, nil); got != want {
			t.Errorf("channel %d resumes at %+v", i, got)
		}
	}
}
