package check

import "github.com/shardline/shardline/test/audit/record"

// outbox names one peer's queue for one channel.
type outbox struct{ peer, channel string }

// doubt is a send that could be neither refused nor saved during a window.
type doubt struct {
	window *record.Window
	ended  record.Time
}

func (c *checker) gatherDoubts() {
	c.inDoubt = map[outbox][]doubt{}
	for _, post := range c.Posts {
		for _, w := range c.windows(record.Doubt, post.Channel) {
			for _, a := range post.Attempts {
				if queue := (outbox{a.Peer, post.Channel}); a.Began < w.From && w.From <= openUntil(a.Call) {
					c.inDoubt[queue] = append(c.inDoubt[queue], doubt{w, openUntil(a.Call)})
				}
			}
		}
	}
}

// doubts returns the window in which a send was in doubt, or queued behind one that was. Its ack ends that.
func (c *checker) doubts(channel string, send record.Call) []*record.Window {
	for _, d := range c.inDoubt[outbox{send.Peer, channel}] {
		if send.Began <= min(d.ended, d.window.To.Add(deliveryTime)) && d.window.From <= openUntil(send) {
			held := *d.window
			if send.Outcome == record.OK {
				held.To = min(held.To, send.Ended)
			}
			return []*record.Window{&held}
		}
	}
	return nil
}

// openUntil allows for a send that goes on after its caller has stopped waiting.
func openUntil(send record.Call) record.Time {
	if send.Outcome == record.Dropped {
		return send.Began.Add(sendTime)
	}
	return send.Ended
}
