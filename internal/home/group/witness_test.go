package group

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/proto/chain"
)

func TestAFaultOfOneWitnessStopsNobody(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(path string) error{
		"cut short": func(path string) error { return os.Truncate(path, 20) },
		"a wrong digit": func(path string) error {
			return os.WriteFile(path, bytes.Replace(must(os.ReadFile(path)), []byte(`"epoch":0`), []byte(`"epoch":1`), 1), 0o600)
		},
		"unwritable": func(path string) error { return os.RemoveAll(filepath.Dir(path)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3, 1)
			for _, n := range c.nodes {
				n.witnessFile = filepath.Join(t.TempDir(), "witness")
			}
			c.start(c.nodes...)
			ids, harmed := []chain.ID{c.save("club", "before", nil)}, c.nodes[0]
			c.wantHistory("club", ids, c.nodes...)
			c.stop(harmed)
			if err := harm(harmed.witnessFile); err != nil {
				t.Fatal(err)
			}
			c.start(harmed)
			c.awaitCleared(c.nodes...)
			c.wantHistory("club", append(ids, c.save("club", "after", nil)), c.nodes...)
			c.stop(c.nodes...)
		})
	}
}

// Bridges on one machine can be given one map file, and so one witness.
func TestASeatThatLagsIsNotJudgedByAnothersWitness(t *testing.T) {
	t.Parallel()
	c, shared := newCluster(t, 3, 1), filepath.Join(t.TempDir(), "witness")
	for _, n := range c.nodes {
		n.witnessFile = shared
	}
	c.start(c.nodes...)
	c.awaitCleared(c.nodes...)
	c.stop(c.nodes[2])
	var ids []chain.ID
	for i := range 3 {
		ids = append(ids, c.save("club", fmt.Sprint(i), nil))
	}
	c.wantHistory("club", ids, c.nodes[:2]...)
	c.stop(c.nodes[:2]...)
	c.nodes[1].fs = vfs.NewMem()
	c.start(c.nodes...)
	c.awaitCleared(c.nodes...)
	c.wantHistory("club", ids, c.nodes...)
	c.stop(c.nodes...)
}
