package identity_test

import (
	"encoding/base64"
	"encoding/hex"
	"testing"

	"github.com/shardline/shardline/internal/proto/identity"
)

func TestKeysThatAnyoneCanSignForAreRefused(t *testing.T) {
	for _, text := range []string{
		"0000000000000000000000000000000000000000000000000000000000000000",
		"0100000000000000000000000000000000000000000000000000000000000000",
		"26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
		"c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
		"ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
		"edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
		"eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
	} {
		raw, _ := hex.DecodeString(text)
		for range 2 {
			raw[31] ^= 0x80
			_, err := identity.Parse(base64.RawURLEncoding.EncodeToString(raw))
			if err == nil {
				t.Errorf("%x was taken", raw)
			}
		}
	}
	for range 100 {
		if _, err := identity.Parse(identity.Of(identity.Generate()).String()); err != nil {
			t.Fatal(err)
		}
	}
}
