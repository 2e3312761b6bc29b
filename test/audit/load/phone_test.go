package load

import (
	"testing"
	"time"

	"github.com/shardline/shardline/test/audit/record"
)

func TestAPhonesRefusalIsRecordedWithOnlyTheHintThatItHad(t *testing.T) {
	for _, c := range []struct {
		reply reply
		want  problem
	}{
		{reply{Code: "overloaded"}, problem{outcome: record.Refused}},
		{reply{Code: "overloaded", RetryAfterMs: 250}, problem{outcome: record.Refused, hint: 250 * time.Millisecond}},
		{reply{Code: "unavailable"}, problem{outcome: record.Unavailable, hint: time.Millisecond}},
	} {
		if got := *c.reply.failure(); got != c.want {
			t.Errorf("%s with a hint of %v ms is recorded as %+v, want %+v", c.reply.Code, c.reply.RetryAfterMs, got, c.want)
		}
	}
}
