package bridge

import (
	"log/slog"
	"os"
	"testing"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/proto/identity"
)

func FuzzDamageCostsNoOtherStop(f *testing.F) {
	network, stop := identity.Key{1}, replica.Stop{By: identity.Key{2}, Epoch: 3}
	line := (&seatStops{network: network}).line(5, stop)
	notes := openNotebook(Config{Dir: f.TempDir(), Logger: slog.New(slog.DiscardHandler)})
	f.Add(line[:len(line)/2])
	f.Add("5 4" + line[3:])
	f.Fuzz(func(t *testing.T, damage string) {
		if err := os.WriteFile(notes.insidePath(stopsNote), []byte(damage+"\n"+line+damage), 0o600); err != nil {
			t.Fatal(err)
		}
		if got := recallStops(notes, network).of(5); got != stop {
			t.Fatalf("the stop was read as %+v", got)
		}
	})
}
