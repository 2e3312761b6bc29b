// Package wire defines the frames that nodes exchange. The messages are generated from wire.proto.
package wire

import (
	"fmt"
	"strings"
	"time"
)

//go:generate sh -c "cd ../../.. && go tool -modfile=tools/go.mod buf generate"

const (
	// Version is the protocol version in a peer's Hello.
	Version = 4
	// BridgeVersion is that in a bridge's Hello. Either can change without the other.
	BridgeVersion = 4
	// MaxFrameBytes bounds an encoded frame.
	MaxFrameBytes = 2 << 20
	// MaxChannels bounds the channels that a peer joins, and those that one request names.
	MaxChannels = 2000
	// MaxQueryBytes bounds a Query, since those of a read go on to their homes in one frame.
	MaxQueryBytes = 256
	// MaxReads bounds the Reads in progress on one link.
	MaxReads = 32
)

// Version returns the protocol version that a link in this role must speak.
func (r Role) Version() uint32 {
	if r == Role_ROLE_FEED || r == Role_ROLE_PAGES || r == Role_ROLE_GROUP {
		return BridgeVersion
	}
	return Version
}

// Problemf builds a Problem without a retry hint.
func Problemf(code Code, format string, args ...any) *Problem {
	return &Problem{Code: code, Detail: fmt.Sprintf(format, args...)}
}

// WithRetry sets the retry hint and returns p.
func (p *Problem) WithRetry(wait time.Duration) *Problem {
	p.RetryMs = uint32(max(wait.Milliseconds(), 1))
	return p
}

// Retry returns the retry hint.
func (p *Problem) Retry() time.Duration {
	return time.Duration(p.GetRetryMs()) * time.Millisecond
}

// LevelRefusal begins the detail of the UNAVAILABLE that a send gets before its shard's upgrade is over. Senders know
// it by these words, since the bridge that refuses may be of any earlier release.
const LevelRefusal = "the send needs a feature level"

// Permanent reports whether repeating the same request cannot help.
func (p *Problem) Permanent() bool {
	code := p.GetCode()
	return code == Code_CODE_INVALID || code == Code_CODE_DENIED || code == Code_CODE_KEY_REUSED ||
		code == Code_CODE_INCOMPATIBLE
}

func (p *Problem) Error() string { return p.GetDetail() }

// Label is the code as a metric label or an error code, such as "disk_full".
func (c Code) Label() string {
	return strings.ToLower(strings.TrimPrefix(c.String(), "CODE_"))
}

// ProblemLabels returns the Label of every code that a problem can have.
func ProblemLabels() (labels []string) {
	for code := range Code_name {
		if Code(code) != Code_CODE_UNSPECIFIED {
			labels = append(labels, Code(code).Label())
		}
	}
	return labels
}

// AnswerTo returns the id of the request that a frame answers, or 0.
func (f *Frame) AnswerTo() uint64 {
	return f.GetSpans().GetId() | f.GetPage().GetId() | f.GetReadEnd().GetId() | f.GetBanAnswer().GetId() | f.GetTailed().GetId() |
		f.GetStatePage().GetId() | f.GetPresent().GetId()
}

// Channels returns how many channels a Join, Leave, Pull, Have or Watch names. Each is worked on under a lock.
func (f *Frame) Channels() int {
	return len(f.GetJoin().GetWants()) + len(f.GetLeave().GetChannels()) + len(f.GetPull().GetAfter()) + len(f.GetHave().GetHeads()) +
		len(f.GetWatch().GetInterests()) + len(f.GetWatch().GetDrops())
}
