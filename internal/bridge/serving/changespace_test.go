package serving

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/keyed"
)

func TestAnswersWithChangesGrowOnlyOnALinkThatTakesThemQuickly(t *testing.T) {
	const roundTrip = 200 * time.Millisecond
	for bytesPerSecond, want := range map[int]int{125_000: keyed.PageBytes, 1_250_000: 4 * keyed.PageBytes, 125_000_000: 8 * keyed.PageBytes} {
		var p changesPace
		now, size := time.Duration(0), keyed.PageBytes
		for seq := range uint64(20) {
			cursor := chain.NewID(1, 0, 0, seq)
			p.cut(now, cursor)
			now += roundTrip + time.Duration(size)*time.Second/time.Duration(bytesPerSecond)
			size = p.fit(now, cursor)
		}
		if later := p.fit(now+paceLife, chain.NewID(2, 0, 0, 99)); size != want || later != keyed.PageBytes {
			t.Errorf("at %d bytes a second, answers came to %d bytes, and after a pause to %d", bytesPerSecond, size, later)
		}
	}
}
