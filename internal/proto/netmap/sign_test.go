package netmap_test

import (
	"encoding/base64"
	"runtime"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
)

func TestAnUnsignedMapCostsLittleMemory(t *testing.T) {
	network := identity.Of(identity.Generate())
	encode := func(text string) string { return base64.RawURLEncoding.EncodeToString([]byte(text)) }
	list := "[" + strings.Repeat("{},", 500_000) + "{}]"
	for name, parts := range map[string][2]string{
		"claims": {`{"alg":"EdDSA"}`, `{"iss":"` + network.String() + `","map":{"shards":` + list + `}}`},
		"header": {`{"alg":"EdDSA","more":` + list + `}`, `{}`},
	} {
		signed := encode(parts[0]) + "." + encode(parts[1]) + "." + encode(strings.Repeat("s", 64))
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := netmap.Parse(signed, network)
		runtime.ReadMemStats(&after)
		if cost := after.TotalAlloc - before.TotalAlloc; err == nil || cost > 4*uint64(len(signed)) {
			t.Errorf("%d bytes of %s cost %d bytes: %v", len(signed), name, cost, err)
		}
	}
}
