package roster

import (
	"testing"
	"time"
)

func TestOnlyWideChannelsThatTheBridgeFeedsItselfWaitForItsBudget(t *testing.T) {
	const posts, gap = 6000, 10 * time.Millisecond
	paidFor := int((posts*gap + wideSavingTime).Seconds()) * widePushRate / 200
	for name, c := range map[string]struct{ channels, audience, fed, least, most int }{
		"busy clubs":                   {100, 99, 99, posts, posts},
		"busy channels behind relays":  {100, 900, 30, posts, posts},
		"posts after silence":          {500, 200, 200, posts, posts},
		"busy channels full of phones": {100, 200, 200, paidFor * 9 / 10, paidFor + 100},
	} {
		var thrift pushThrift
		topics, prompt := make([]topic, c.channels), 0
		for i := range posts {
			now, topic := time.Minute+time.Duration(i)*gap, &topics[i%c.channels]
			for topic.audience = c.audience; topic.eager.Len() < c.fed; {
				topic.eager.Put(new(membership), nil)
			}
			if thrift.spend(now, topic) {
				prompt++
			}
			topic.restUntil = now + sealEvery
		}
		if prompt < c.least || prompt > c.most {
			t.Errorf("%s: %d of %d posts went at once", name, prompt, posts)
		}
	}
}
