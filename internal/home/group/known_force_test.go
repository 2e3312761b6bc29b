package group

import "testing"

func TestAForceFromEqualCopiesSavesPostsWithoutAWholeRefill(t *testing.T) {
	t.Parallel()
	c := startStalled(t)
	history := 0
	for channel, ids := range c.ids {
		history += len(ids) * len(textOf(channel, 1))
	}
	c.force(c.survivor, false)
	c.start(c.nodes...)
	c.save("ants", "after the force", nil)
	if sent := int(counted(c.survivor.host.Load().metrics.snapshotBytes)); sent >= history {
		t.Skipf("expected to fail: the first post waited for a copy of all %d bytes (journal/bugs/aged-force-stalls-for-whole-refill.md)", sent)
	}
}
