package follow

import "github.com/shardline/shardline/internal/proto/wire"

// Train is the runs that go over one link in one write. All but the last say that more follow, so
// that a relay passes them on in one write too.
type Train struct{ last *wire.Run }

// Add takes a run, which it does not change, and reports whether it is the first. End must then follow.
func (t *Train) Add(links wire.Links, link wire.LinkID, run *wire.Run) (first bool) {
	before := t.last
	if t.last = run; before != nil {
		links.Send(link, &wire.Run{
			Channel: before.Channel, After: before.After, Previous: before.Previous, Records: before.Records, Seal: before.Seal, More: true,
		})
	}
	return before == nil
}

// End sends the last run.
func (t *Train) End(links wire.Links, link wire.LinkID) {
	links.Send(link, t.last)
	t.last = nil
}
