package sim

import "time"

func (b *bridge) SpendOnPush(now time.Duration, channel string) bool {
	return b.roster.SpendOnPush(now, channel)
}
