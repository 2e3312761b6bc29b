package feed

import (
	"testing"
	"time"
)

func TestANewFeedRepeatsNothingAfterALongQuiet(t *testing.T) {
	var l lately
	l.note(time.Minute, "club", newRig(t, 3).Run)
	for quiet, repeats := range map[time.Duration]bool{reachBack: true, 3 * reachBack: false} {
		if _, ok := l.began(time.Minute+quiet, "club"); ok != repeats {
			t.Errorf("after %v of quiet: %v", quiet, ok)
		}
	}
}
