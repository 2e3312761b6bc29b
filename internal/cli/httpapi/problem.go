package httpapi

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/shardline/shardline"
)

// Code is the stable name of a kind of problem.
type Code string

// Every code that the API answers with.
const (
	CodeInvalid          Code = "invalid"
	CodeUnauthorized     Code = "unauthorized"
	CodeDenied           Code = "denied"
	CodeForeignOrigin    Code = "foreign_origin"
	CodeNotFound         Code = "not_found"
	CodeMethodNotAllowed Code = "method_not_allowed"
	CodeTooLarge         Code = "too_large"
	CodeKeyReused        Code = "key_reused"
	CodeKeyDeleted       Code = "key_deleted"
	CodeSuperseded       Code = "superseded"
	CodeRefused          Code = "refused"
	CodeUnknown          Code = "unknown"
	CodeUnavailable      Code = "unavailable"
)

var statuses = map[Code]int{
	CodeInvalid:          http.StatusBadRequest,
	CodeUnauthorized:     http.StatusUnauthorized,
	CodeDenied:           http.StatusForbidden,
	CodeForeignOrigin:    http.StatusForbidden,
	CodeNotFound:         http.StatusNotFound,
	CodeMethodNotAllowed: http.StatusMethodNotAllowed,
	CodeTooLarge:         http.StatusRequestEntityTooLarge,
	CodeKeyReused:        http.StatusUnprocessableEntity,
	CodeKeyDeleted:       http.StatusUnprocessableEntity,
	CodeSuperseded:       http.StatusConflict,
	CodeRefused:          http.StatusTooManyRequests,
	CodeUnknown:          http.StatusServiceUnavailable,
	CodeUnavailable:      http.StatusServiceUnavailable,
}

// Problem is an error's body, as in RFC 9457.
type Problem struct {
	Status       int    `json:"status"`
	Title        string `json:"title"`
	Code         Code   `json:"code"`
	Detail       string `json:"detail"`
	RetryAfterMs int64  `json:"retry_after_ms,omitempty"`
	// Key is the send key with which to repeat a send.
	Key string `json:"key,omitempty"`
	// ID and Seq are those of the deleted message that the send key names.
	ID  shardline.ID `json:"id,omitzero"`
	Seq uint64       `json:"seq,omitempty"`
	// Heads are what there is of an answer that only some channels failed.
	Heads []Head `json:"heads,omitempty"`
}

func (p *Problem) Error() string { return p.Detail }

// RetryAfter returns the retry hint. It is zero when repeating the request cannot help.
func (p *Problem) RetryAfter() time.Duration { return time.Duration(p.RetryAfterMs) * time.Millisecond }

func problemf(code Code, format string, args ...any) *Problem {
	status := statuses[code]
	return &Problem{Status: status, Title: http.StatusText(status), Code: code, Detail: fmt.Sprintf(format, args...)}
}

func retryable(code Code, err error, wait time.Duration) *Problem {
	problem := problemf(code, "%v", err)
	problem.RetryAfterMs = max(wait.Milliseconds(), 1)
	return problem
}

func problemOf(err error) *Problem {
	if problem, ok := errors.AsType[*Problem](err); ok {
		return problem
	}
	if unknown, ok := errors.AsType[*shardline.UnknownError](err); ok {
		return retryable(CodeUnknown, err, unknown.RetryAfter)
	}
	if refused, ok := errors.AsType[*shardline.RefusedError](err); ok {
		return retryable(CodeRefused, err, refused.RetryAfter)
	}
	if _, ok := errors.AsType[*shardline.DeniedError](err); ok {
		return problemf(CodeDenied, "%v", err)
	}
	if deleted, ok := errors.AsType[*shardline.KeyDeletedError](err); ok {
		problem := problemf(CodeKeyDeleted, "%v", err)
		problem.ID, problem.Seq = deleted.ID, deleted.ID.Seq()
		return problem
	}
	switch {
	case errors.Is(err, shardline.ErrTooLarge):
		return problemf(CodeTooLarge, "%v", err)
	case errors.Is(err, shardline.ErrKeyReused):
		return problemf(CodeKeyReused, "%v", err)
	case errors.Is(err, shardline.ErrSuperseded):
		return problemf(CodeSuperseded, "%v", err)
	case errors.Is(err, shardline.ErrNotFound):
		return problemf(CodeNotFound, "%v", err)
	case errors.Is(err, shardline.ErrInvalid):
		return problemf(CodeInvalid, "%v", err)
	}
	return retryable(CodeUnavailable, err, time.Second)
}

// partialProblem is no 2xx, since a client that expects a whole answer would read a missing seq as 0.
// It has the longest hint, and so is a denial only if asking again cannot help any channel.
func partialProblem(err error, heads []Head) *Problem {
	var whole Problem
	for _, head := range heads {
		if head.Problem != nil && (whole.Status == 0 || head.Problem.RetryAfterMs > whole.RetryAfterMs) {
			whole = *head.Problem
		}
	}
	whole.Detail, whole.Heads = err.Error(), heads
	return &whole
}

func (p *Problem) write(w http.ResponseWriter) {
	if p.RetryAfterMs > 0 {
		w.Header().Set("Retry-After", strconv.FormatInt((p.RetryAfterMs+999)/1000, 10))
	}
	writeJSON(w, p.Status, "application/problem+json", p)
}
