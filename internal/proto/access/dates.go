package access

import (
	"encoding/json"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

// lastSecond ends the year 9999. A later date stands for it, and one before 1970 for that.
const lastSecond = 253402300799

// lossyClaims are those that the JWT library misreads: dates that overflow, and an aud that is an empty list.
type lossyClaims struct {
	IssuedAt  *json.Number `json:"iat"`
	NotBefore *json.Number `json:"nbf"`
	ExpiresAt *json.Number `json:"exp"`
	Audience  any          `json:"aud"`
}

func (c lossyClaims) correct(claims *jwt.RegisteredClaims) {
	claims.IssuedAt, claims.NotBefore, claims.ExpiresAt = boundedDate(c.IssuedAt), boundedDate(c.NotBefore), boundedDate(c.ExpiresAt)
	if c.Audience != nil && claims.Audience == nil {
		claims.Audience = jwt.ClaimStrings{}
	}
}

func boundedDate(number *json.Number) *jwt.NumericDate {
	if number == nil {
		return nil
	}
	// The library has refused what is no number.
	seconds, _ := number.Float64()
	return &jwt.NumericDate{Time: time.Unix(int64(min(max(seconds, 0), lastSecond)), 0)}
}
