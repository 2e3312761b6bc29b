package netmap_test

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
)

func TestNoLimitIsSoLargeThatItOverflows(t *testing.T) {
	key, random := identity.Generate(), rand.New(rand.NewPCG(1, 1))
	huge := func() int { return math.MaxInt >> random.IntN(24) }
	for range 200 {
		m := draft(t, 1, 3)
		m.Format, m.Limits.ChannelByteRate, m.Limits.ChannelByteBurst, m.Limits.UserPlaces = 2, huge(), huge(), int64(huge())
		m.OwnLimits = netmap.OwnLimits{{Name: "club", SlowSeconds: huge()}}
		// An earlier release may have signed it.
		stored, _ := jwt.NewWithClaims(jwt.SigningMethodEdDSA, jwt.MapClaims{"map": m}).SignedString(key)
		parsed, err := netmap.Parse(stored, identity.Of(key))
		if err != nil {
			t.Fatal(err)
		}
		l, slow := parsed.Limits.Filled(), time.Duration(parsed.OwnLimits[0].SlowSeconds)*time.Second
		if min(l.UserByteRate, l.UserByteBurst, l.UserPlaces*2) < 1<<39 || slow < 24*time.Hour || 2*slow < 0 {
			t.Fatalf("%+v came to %+v, and %v of slow mode", m.Limits, l, slow)
		}
		m.Limits.ShardPeers = 1 << (40 + random.IntN(23))
		if _, err := netmap.Sign(m, key); err == nil {
			t.Fatalf("%d links are said to hold %d peers", m.Limits.BridgeLinks, m.Limits.ShardPeers)
		}
	}
}
