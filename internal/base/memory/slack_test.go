package memory

import "testing"

func TestOnlyALargeAndCalmHeapHasLessRoom(t *testing.T) {
	const mb = 1 << 20
	var pace slack
	var allocated uint64
	for _, phase := range []struct {
		name                string
		seconds, rate, live uint64
		want                int
	}{
		{"a small heap", 5, 0, 20 * mb, mostPercent},
		{"a crowd", 1, 200 * mb, 400 * mb, mostPercent},
		{"a pause in it", 2, 0, 400 * mb, mostPercent},
		{"calm", 10, 2 * mb, 400 * mb, leastPercent},
		{"steady work", 1, 15 * mb, 400 * mb, 50},
		{"the next crowd", 1, 200 * mb, 400 * mb, mostPercent},
	} {
		for range phase.seconds {
			allocated += phase.rate
			pace.afterSecond(allocated, phase.live)
		}
		if pace.percent != phase.want {
			t.Errorf("%s has %d%%, want %d%%", phase.name, pace.percent, phase.want)
		}
	}
}
