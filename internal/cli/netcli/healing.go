package netcli

import (
	"github.com/shardline/shardline/internal/cli"
	"github.com/shardline/shardline/internal/cli/operate"
	"github.com/shardline/shardline/internal/home/healer"
)

// showHealing goes by the bridge that hears most of the others.
func showHealing(t cli.Table, survey operate.Survey) {
	var best *healer.Status
	for _, report := range survey {
		if report.Status != nil && !report.Status.Healing.Starting && (best == nil || len(report.Status.Healing.Down) < len(best.Down)) {
			best = &report.Status.Healing
		}
	}
	if best == nil || len(best.Notes) == 0 {
		return
	}
	t.Row()
	for _, note := range best.Notes {
		t.Row("healing: " + note)
	}
}
