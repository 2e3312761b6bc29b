package cli

import (
	"os"
	"time"

	"github.com/schollz/progressbar/v3"

	"github.com/shardline/shardline"
)

const redrawTime = 100 * time.Millisecond

// progressBar shows a catch-up on standard error, if that is a terminal.
type progressBar struct {
	bar   *progressbar.ProgressBar
	shown bool
	drawn time.Time
}

func (p *progressBar) due(progress shardline.Progress) bool {
	return progress.Total > 0 && (progress.Done >= progress.Total || time.Since(p.drawn) >= redrawTime) && isTerminal(os.Stderr)
}

func (p *progressBar) draw(progress shardline.Progress) {
	p.drawn = time.Now()
	if p.bar == nil {
		p.bar = progressbar.NewOptions64(int64(progress.Total), progressbar.OptionSetWriter(os.Stderr),
			progressbar.OptionSetDescription("catching up"), progressbar.OptionShowCount(), progressbar.OptionClearOnFinish())
	}
	p.bar.ChangeMax64(int64(progress.Total))
	_ = p.bar.Set64(int64(progress.Done))
	if p.shown = progress.Done < progress.Total; !p.shown {
		p.bar = nil
	}
}

// hide makes way for a line of text. The bar comes back below it at the next draw.
func (p *progressBar) hide() {
	if p.shown {
		p.shown = false
		_ = p.bar.Clear()
	}
}
