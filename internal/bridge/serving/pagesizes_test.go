package serving

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/bridge/feed"
	"github.com/shardline/shardline/internal/proto/keyed"
)

func TestPagesOfChangesGrowOnlyAsFarAsTheirPathBringsThemInTime(t *testing.T) {
	var p pageSizes
	fetch := func(bytesPerSecond int) (size int, took time.Duration) {
		size = p.fit("b0", keyed.LargestPageBytes)
		took = 600*time.Millisecond + time.Duration(size)*time.Second/time.Duration(bytesPerSecond)
		p.note("b0", size, took)
		return size, took
	}
	for _, bytesPerSecond := range []int{125_000, 500_000, 12_500_000} {
		for range 10 {
			if size, took := fetch(bytesPerSecond); took > feed.CallTime {
				t.Fatalf("at %d bytes a second, a page of %d took %v", bytesPerSecond, size, took)
			}
		}
	}
	if size, _ := fetch(125_000); size != keyed.LargestPageBytes {
		t.Errorf("on a fast path, pages came to %d bytes", size)
	}
	if size, _ := fetch(125_000); size != keyed.PageBytes {
		t.Errorf("once the path has narrowed, a page has %d bytes", size)
	}
}
