package roster

import "github.com/shardline/shardline/internal/proto/chain"

// erase takes the payloads of deleted messages out of what a topic has yet to push. Hashes and seals stay the same.
func (f *fanout) erase(t *topic, deleted []chain.ID) {
	if len(deleted) == 0 {
		return
	}
	for i, run := range t.unsealed {
		t.unsealed[i] = run.Erase(deleted)
	}
	for _, d := range f.cadence.postponed {
		if d.topic == t {
			d.run = d.run.Erase(deleted)
			d.frame = d.run.Frame(t.name, d.frame.Seal)
		}
	}
}
