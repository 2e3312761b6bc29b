package roster

import (
	"testing"
	"time"
)

func TestNewsThatMayWaitDoesSoOnlyAtABridgeThatPushesMuchItself(t *testing.T) {
	paidFor := int((time.Minute + wideSavingTime).Seconds()) * widePushRate / 200
	for name, c := range map[string]struct{ posts, pushes, least, most int }{
		"a small community of phones": {240, 200, 240, 240},
		"a busy one with relays":      {6000, fewPushes, 6000, 6000},
		"a busy one of phones":        {6000, 200, paidFor - 1, paidFor},
	} {
		var thrift pushThrift
		prompt := 0
		for i := range c.posts {
			if thrift.spend(time.Duration(i)*time.Minute/time.Duration(c.posts), c.pushes) {
				prompt++
			}
		}
		if prompt < c.least || prompt > c.most {
			t.Errorf("%s: %d of %d posts went at once", name, prompt, c.posts)
		}
	}
}
