package identity

import (
	"encoding/base64"
	"strings"
)

// SignedToken reports whether the key signed a JWT. It decodes neither header nor claims, which can
// take a hundred times their size, so call it before anything that does.
func (k Key) SignedToken(token string) bool {
	last := strings.LastIndexByte(token, '.')
	if last < 0 {
		return false
	}
	signature, err := base64.RawURLEncoding.DecodeString(token[last+1:])
	return err == nil && k.Verify([]byte(token[:last]), signature)
}
