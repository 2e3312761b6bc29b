package group

import (
	"strings"
	"testing"
)

func TestABridgeWithoutSeatsMakesNoBackup(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4, 1)
	spare := c.nodes[3]
	c.start(spare)
	if err := spare.host.Load().Backup(t.Context(), "/backup"); err == nil || !strings.Contains(err.Error(), "no seat") {
		t.Errorf("the backup gave %v", err)
	}
}
