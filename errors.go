package shardline

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/peer"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Errors to test for with errors.Is.
var (
	// ErrInvalid marks a request that can never succeed as it stands.
	ErrInvalid = errors.New("invalid request")
	// ErrTooLarge marks a payload over MaxPayloadBytes.
	ErrTooLarge = chain.ErrPayloadTooLarge
	// ErrKeyReused marks a send key that already names another payload.
	ErrKeyReused = errors.New("the send key already names another payload")
	// ErrSuperseded marks a write to state whose send key names a saved write that has since been replaced, cleared or erased.
	// The bridges can no longer tell whether that had the same value. Nothing was written, and a new key would overwrite what came later.
	ErrSuperseded = errors.New("the send key names a write whose value has since been replaced or removed, and may have been this one")
	// ErrUnavailable marks a read that no bridge could answer in full. Try it again.
	ErrUnavailable = peer.ErrUnavailable
	// ErrNotFound marks an ID that names no message of the channel, or one that retention has removed.
	ErrNotFound = errors.New("the channel has no message with that ID")
	// ErrClosed marks a use of a closed peer or subscription.
	ErrClosed = peer.ErrClosed
)

// RefusedError says that the network is too busy for the request. A refused send saved nothing
// and never will.
type RefusedError struct {
	Reason     string
	RetryAfter time.Duration
}

func (e *RefusedError) Error() string {
	return fmt.Sprintf("refused: %s; try again in %v", e.Reason, e.RetryAfter)
}

// UnknownError says that a send may or may not have been saved. Sending the same payload with
// the same key settles it, and never saves it twice.
type UnknownError struct {
	Key        string
	RetryAfter time.Duration
}

func (e *UnknownError) Error() string {
	return fmt.Sprintf("outcome unknown: send it again with key %q", e.Key)
}

// DeniedError says that no current grant allows the request.
type DeniedError struct {
	Reason string
}

func (e *DeniedError) Error() string { return "denied: " + e.Reason }

// KeyDeletedError says that the send key names a message that has been deleted, so the send saved nothing. That
// message may have had this payload, which only the device that sent it can prove. It is an [ErrKeyReused].
type KeyDeletedError struct {
	ID ID
}

func (e *KeyDeletedError) Error() string {
	return fmt.Sprintf("the send key names message #%d (%v), which has been deleted", e.ID.Seq(), e.ID)
}

func (e *KeyDeletedError) Unwrap() error { return ErrKeyReused }

// ExpiredError says that retention overtook a [History]: the messages after the last one yielded,
// up to seq Through, are gone. A loop that goes on gets the rest. It is an [ErrUnavailable].
type ExpiredError struct {
	Through uint64
}

func (e *ExpiredError) Error() string {
	return fmt.Sprintf("retention overtook the read, and has removed the messages up to #%d", e.Through)
}

func (e *ExpiredError) Unwrap() error { return ErrUnavailable }

// PartialError names the channels that a call over many has no answer for. The others have theirs.
type PartialError struct {
	// Failed has a [*DeniedError] for each channel that no grant covers, and an [ErrUnavailable] or a
	// [*RefusedError] for each that is worth asking for again.
	Failed map[string]error
}

func (e *PartialError) Error() string {
	first := slices.Min(slices.Collect(maps.Keys(e.Failed)))
	return fmt.Sprintf("%d of the channels failed, among them %q: %v", len(e.Failed), first, e.Failed[first])
}

// Unwrap lets errors.Is and errors.As find each channel's error.
func (e *PartialError) Unwrap() []error { return slices.Collect(maps.Values(e.Failed)) }

func invalid(cause error) error { return fmt.Errorf("%w: %w", ErrInvalid, cause) }

// publicError gives a bridge's problem its public type.
func publicError(err error) error {
	problem, ok := err.(*wire.Problem) //nolint:errorlint // A wrapped problem is only an explanation.
	if !ok {
		return err
	}
	switch problem.Code {
	case wire.Code_CODE_DENIED:
		return &DeniedError{Reason: problem.Detail}
	case wire.Code_CODE_KEY_REUSED:
		if id := chain.IDFromBytes(problem.Deleted); !id.IsZero() {
			return &KeyDeletedError{ID: id}
		}
		return ErrKeyReused
	case wire.Code_CODE_INVALID, wire.Code_CODE_INCOMPATIBLE:
		if problem.Superseded {
			return ErrSuperseded
		}
		return invalid(errors.New(problem.Detail))
	}
	return &RefusedError{Reason: problem.Detail, RetryAfter: max(problem.Retry(), time.Millisecond)}
}

func checkChannels(channels []string) error {
	if len(channels) > MaxChannels {
		return invalid(fmt.Errorf("%d channels are over the limit of %d", len(channels), MaxChannels))
	}
	for _, channel := range channels {
		if err := chain.CheckChannel(channel); err != nil {
			return invalid(err)
		}
	}
	return nil
}
