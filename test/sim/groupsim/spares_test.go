package groupsim

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline/internal/home/replica"
)

// keepSpare returns the function that has the bridge take a spare of its present data back, as the store would.
func (b *bridge) keepSpare() (takeBack func()) {
	spare := b.disk.Now()
	return func() {
		b.crash()
		spare.Hard = proto.CloneOf(spare.Hard)
		replica.TakeBack(spare.Hard, b.disk.Now().Hard)
		b.disk.Images, b.disk.Synced = append(b.disk.Images, spare), len(b.disk.Images)
		b.start()
	}
}

// The survivor's host goes back before any other seat has the epoch's log, so only their terms tell of its first beginning.
func TestAnEpochThatIsBegunAgainUsesNoTermTwice(t *testing.T) {
	for name, restarts := range map[string]bool{"the survivor runs on": false, "the survivor restarts": true} {
		t.Run(name, func(t *testing.T) {
			script(t, fair, func(w *world, a, b, c *bridge) {
				aBack, bBack, cBack := a.keepMachine(), b.keepSpare(), c.keepSpare()
				w.carryOver(a)
				w.publish(func(l *replica.Layout) { l.Epoch, l.Survivor = 1, 0 })
				w.spreadMap()
				w.must(5*time.Second, "a to lead the epoch", a.process.Core.Leads)
				w.isolate(a)
				used := a.status().Term
				aBack()
				a.start()
				a.process.Core.Withhold("the check of its copy")
				w.reconnect()
				w.run(time.Second)
				bBack()
				cBack()
				if restarts {
					a.crash()
					a.start()
				}
				a.process.Core.Withhold("")
				w.must(5*time.Second, "a to begin the epoch again", func() bool { return a.disk.Now().Hard.Epoch == 1 })
				if again := a.disk.Now().Hard.BaseTerm; again <= used {
					broken("a has led term %d, and begins the epoch again in term %d", used, again)
				}
			})
		})
	}
}
