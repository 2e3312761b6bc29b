package stranded

import (
	"reflect"
	"slices"
	"testing"
)

func FuzzDamageCostsNoOtherPost(f *testing.F) {
	c, sound := codecOf("file"), []Post{postOf(1, Doubtful), postOf(2, Doubtful)}
	first, second := c.encode(sound[:1]), c.encode(sound[1:])
	f.Add(first[:len(first)-1])
	f.Add(codecOf("another file").encode(sound))
	f.Fuzz(func(t *testing.T, damage []byte) {
		posts, _ := c.decode(slices.Concat(first, damage, second))
		if len(posts) < 2 || !reflect.DeepEqual([]Post{posts[0], posts[len(posts)-1]}, sound) {
			t.Fatalf("it gives %+v", posts)
		}
	})
}
