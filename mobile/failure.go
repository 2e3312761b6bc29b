package mobile

import (
	"errors"

	"github.com/shardline/shardline"
)

// The codes of a Failure.
const (
	// CodeInvalid marks a request that can never succeed as it stands.
	CodeInvalid = "invalid"
	// CodeTooLarge marks a payload or a value that is over its limit.
	CodeTooLarge = "too_large"
	// CodeDenied says that no grant allows the request.
	CodeDenied = "denied"
	// CodeNotFound says that the channel has no message with that ID.
	CodeNotFound = "not_found"
	// CodeKeyReused says that the send key already names something else.
	CodeKeyReused = "key_reused"
	// CodeSuperseded says that the send key names a write whose value has since been replaced.
	CodeSuperseded = "superseded"
	// CodeRefused says that nothing was done, and that a later try may succeed.
	CodeRefused = "refused"
	// CodeUnknown says that a write may have been saved. Repeat it with the failure's Key.
	CodeUnknown = "unknown"
	// CodeUnavailable says that no bridge has answered. Try again.
	CodeUnavailable = "unavailable"
	// CodeStateReset ends a follower whose changes cannot be told. Read the state again.
	CodeStateReset = "state_reset"
	// CodeCancelled is the outcome of a post that was cancelled.
	CodeCancelled = "cancelled"
	// CodeClosed marks a use of something that has been closed.
	CodeClosed = "closed"
	// CodeHandler ends a stream whose handler has thrown.
	CodeHandler = "handler"
	// CodeOther is for the rest, such as a full disk, a damaged file or a folder that is in use.
	CodeOther = "other"
)

// Failure says why something has failed.
type Failure struct {
	Code   string
	Detail string
	// RetryAfterMs is a hint, or 0.
	RetryAfterMs int64
	// Key is the send key with which to repeat a write whose outcome is unknown.
	Key string
}

// Error returns the code and the detail.
func (f *Failure) Error() string { return f.Code + ": " + f.Detail }

var codes = []struct {
	cause error
	code  string
}{
	{shardline.ErrTooLarge, CodeTooLarge}, {shardline.ErrValueTooLarge, CodeTooLarge}, {shardline.ErrInvalid, CodeInvalid},
	{shardline.ErrNotFound, CodeNotFound}, {shardline.ErrSuperseded, CodeSuperseded}, {shardline.ErrKeyReused, CodeKeyReused},
	{shardline.ErrUnavailable, CodeUnavailable}, {shardline.ErrStateReset, CodeStateReset},
	{shardline.ErrCancelled, CodeCancelled}, {shardline.ErrClosed, CodeClosed},
}

// FailureOf explains an exception or error that this package has thrown. Any other has CodeOther.
func FailureOf(err error) *Failure {
	if known, ok := errors.AsType[*Failure](err); ok || err == nil {
		return known
	}
	if denied, ok := errors.AsType[*shardline.DeniedError](err); ok {
		return &Failure{Code: CodeDenied, Detail: denied.Reason}
	}
	if refused, ok := errors.AsType[*shardline.RefusedError](err); ok {
		return &Failure{Code: CodeRefused, Detail: refused.Reason, RetryAfterMs: refused.RetryAfter.Milliseconds()}
	}
	if unknown, ok := errors.AsType[*shardline.UnknownError](err); ok {
		return &Failure{Code: CodeUnknown, Detail: unknown.Error(), RetryAfterMs: unknown.RetryAfter.Milliseconds(), Key: unknown.Key}
	}
	for _, known := range codes {
		if errors.Is(err, known.cause) {
			return &Failure{Code: known.code, Detail: err.Error()}
		}
	}
	return &Failure{Code: CodeOther, Detail: err.Error()}
}

// failure is what an exported method returns for an error.
func failure(err error) error {
	if err == nil {
		return nil
	}
	return FailureOf(err)
}
