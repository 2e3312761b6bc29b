package keyed

import (
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestARepeatCanNameOnlySomeWritesToItsOwnEntry(t *testing.T) {
	salt, own := make([]byte, chain.SaltBytes), Write{Name: "mood"}.Content("club", "first")
	named := func(w Write, salts ...[]byte) []*wire.LaterWrite {
		return []*wire.LaterWrite{{Key: w.Content("club", "second").Key, Salts: salts}}
	}
	fullest := named(Write{Name: "mood"}, slices.Repeat([][]byte{salt}, MaxLaterSalts)...)
	for name, c := range map[string]struct {
		content *wire.Content
		later   []*wire.LaterWrite
		passes  bool
	}{
		"the most":         {own, slices.Repeat(fullest, MaxLater), true},
		"too many":         {own, slices.Repeat(fullest, MaxLater+1), false},
		"too many salts":   {own, named(Write{Name: "mood"}, slices.Repeat([][]byte{salt}, MaxLaterSalts+1)...), false},
		"a short salt":     {own, named(Write{Name: "mood"}, salt[1:]), false},
		"another name":     {own, named(Write{Name: "topic"}), false},
		"the shared entry": {own, named(Write{Name: "mood", Shared: true}), false},
		"no key":           {own, []*wire.LaterWrite{{}}, false},
		"a post":           {&wire.Content{Key: own.Key}, fullest, false},
	} {
		if err := CheckLater(&wire.Send{Content: c.content, Order: &wire.WriteOrder{Later: c.later}}); (err == nil) != c.passes {
			t.Errorf("%s gave %v", name, err)
		}
	}
}
