package cli

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"
)

func TestThreadsAreLentOnlyWhileADownloadIsFast(t *testing.T) {
	t.Setenv("GOMAXPROCS", "")
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		var l lender
		for _, phase := range []struct{ perSecond, want int }{
			{fastBatches / 2, 1}, {2 * fastBatches, min(runtime.NumCPU(), fastThreads)}, {1, 1},
		} {
			for range 3 * phase.perSecond {
				l.noteBatch()
				time.Sleep(time.Second / time.Duration(phase.perSecond))
			}
			if got := runtime.GOMAXPROCS(0); got != phase.want {
				t.Errorf("%d threads at %d batches a second, want %d", got, phase.perSecond, phase.want)
			}
		}
	})
}
