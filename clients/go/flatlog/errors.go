package flatlog

// #include <flatlog/flatlog.h>
import "C"

import (
	"errors"
	"fmt"
	"strings"
)

// Test for these with errors.Is.
var (
	// ErrOutcomeUnknown means that the command may have been applied, or may still be. Submit it again only if it
	// has an id of its own. After any other error, the command was not applied and never will be.
	ErrOutcomeUnknown = errors.New("flatlog: the command may have been applied")
	// ErrBusy matches a RefusedError with StatusBusy.
	ErrBusy = errors.New("flatlog: busy")
	// ErrUnavailable means that no node served before the timeout.
	ErrUnavailable = errors.New("flatlog: unavailable")
	// ErrRejected means that the replicas refuse the client's certificate or cluster id.
	ErrRejected = errors.New("flatlog: rejected")
	// ErrIndexBeyondLog means that the subscription's position comes from another cluster.
	ErrIndexBeyondLog = errors.New("flatlog: the index is beyond the log")
	// ErrLogConflict means that the cluster's log does not continue the subscription's position.
	ErrLogConflict = errors.New("flatlog: the log has another history")
	// ErrZeroHoldID reports a hold, release or settle whose ID is zero. Nothing was sent.
	ErrZeroHoldID = errors.New("flatlog: ID=0 is not valid in a hold, release or settle; use NewID")
	// ErrInvalidRequest reports a CardRequest that the ledger would decline as malformed. Nothing was sent.
	ErrInvalidRequest = errors.New("flatlog: invalid request")
	// ErrClosed is returned by a call after Close.
	ErrClosed = errors.New("flatlog: closed")
)

// RefusedError reports a request that was not applied and never will be, so it is safe to submit it again.
type RefusedError struct {
	Status Status
	Reason Reason
	cause  error
}

func (e *RefusedError) Error() string {
	message := fmt.Sprintf("flatlog: status=%v reason=%v", e.Status, e.Reason)
	if e.cause != nil {
		message += ": " + strings.TrimPrefix(e.cause.Error(), "flatlog: ")
	}
	return message
}

// Is makes errors.Is match ErrBusy.
func (e *RefusedError) Is(target error) bool { return target == ErrBusy && e.Status == StatusBusy }

// Unwrap returns an error that matches ErrUnavailable or ErrRejected if no leader served the request.
func (e *RefusedError) Unwrap() error { return e.cause }

// NotRetainedError reports that no node has a subscription's next entry.
type NotRetainedError struct {
	FirstAvailableIndex uint64
	message             string
}

func (e *NotRetainedError) Error() string { return e.message }

// classifiedError matches the sentinel kind, and whatever cause matches.
type classifiedError struct {
	message string
	kind    error
	cause   error
}

func (e *classifiedError) Error() string        { return e.message }
func (e *classifiedError) Is(target error) bool { return target == e.kind }
func (e *classifiedError) Unwrap() error        { return e.cause }

func newOutcomeUnknownError(cause error) error {
	return &classifiedError{fmt.Sprintf("%v: %v", ErrOutcomeUnknown, cause), ErrOutcomeUnknown, cause}
}

func convertError(source *C.flatlog_error) error {
	message := "flatlog: " + C.GoString(&source.message[0])
	switch source.code {
	case C.FLATLOG_ERROR_UNAVAILABLE:
		return &classifiedError{message: message, kind: ErrUnavailable}
	case C.FLATLOG_ERROR_REJECTED:
		return &classifiedError{message: message, kind: ErrRejected}
	case C.FLATLOG_ERROR_INDEX_BEYOND_LOG:
		return &classifiedError{message: message, kind: ErrIndexBeyondLog}
	case C.FLATLOG_ERROR_LOG_CONFLICT:
		return &classifiedError{message: message, kind: ErrLogConflict}
	case C.FLATLOG_ERROR_NOT_RETAINED:
		return &NotRetainedError{uint64(source.first_available_index), message}
	}
	return errors.New(message)
}
