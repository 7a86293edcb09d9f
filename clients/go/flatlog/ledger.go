package flatlog

// #include <flatlog/flatlog.h>
import "C"

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/big"
	"time"
	"unsafe"
)

const (
	requestBytes    = C.sizeof_flatlog_ledger_request
	maxRequestBytes = 512
	resultBytes     = 17
	holdBytes       = 25
)

// ID identifies a message, a hold or a deposit.
type ID struct{ Low, High uint64 }

// NewID returns a new time-ordered id. Call it once per hold or deposit, and reuse the id in every retry.
func NewID() ID { return convertID(C.flatlog_ledger_generate_id()) }

// String returns the decimal form that the command line reads and prints.
func (id ID) String() string {
	high := new(big.Int).Lsh(new(big.Int).SetUint64(id.High), 64)
	return high.Or(high, new(big.Int).SetUint64(id.Low)).String()
}

func convertID(id C.flatlog_ledger_id) ID { return ID{uint64(id.low), uint64(id.high)} }

func (id ID) toC() C.flatlog_ledger_id {
	return C.flatlog_ledger_id{C.uint64_t(id.Low), C.uint64_t(id.High)}
}

// Request is a command or query of ledger version 2. docs/guide/ledger.md says which fields each operation uses.
type Request struct {
	Operation Operation
	ID        ID
	AccountID uint64
	// Amount is in minor units.
	Amount uint64
	// TimeoutMillis is the lifetime of a hold. 0 selects the cluster's default.
	TimeoutMillis uint32
}

// Append appends the 40-byte wire form to buffer. User data may follow it, up to 512 bytes in all. A hold, release or
// settle whose ID is zero gets a form that the ledger declines with CodeMalformedRequest.
func (r Request) Append(buffer []byte) []byte {
	id := r.ID.toC()
	encoded := C.flatlog_ledger_make_request(C.uint8_t(r.Operation), id, C.uint64_t(r.AccountID), C.uint64_t(r.Amount))
	encoded.timeout_ms = C.uint32_t(r.TimeoutMillis)
	return append(buffer, (*[requestBytes]byte)(unsafe.Pointer(&encoded))[:]...)
}

// DecodeRequest decodes the payload of an Event. It fails for a payload that the ledger declined for its size,
// and for a card command.
func DecodeRequest(payload []byte) (Request, error) {
	if len(payload) < requestBytes || len(payload) > maxRequestBytes || Operation(payload[0]) > OperationGetHold {
		return Request{}, fmt.Errorf("flatlog: a payload of %d bytes is not a request of version 2", len(payload))
	}
	return Request{
		Operation:     Operation(payload[0]),
		TimeoutMillis: binary.LittleEndian.Uint32(payload[4:]),
		AccountID:     binary.LittleEndian.Uint64(payload[8:]),
		ID:            ID{binary.LittleEndian.Uint64(payload[16:]), binary.LittleEndian.Uint64(payload[24:])},
		Amount:        binary.LittleEndian.Uint64(payload[32:]),
	}, nil
}

// Result is the ledger's answer. docs/guide/ledger.md says for which codes the account's amounts are set.
type Result struct {
	Code      ResultCode
	Available uint64
	Held      uint64
	// Hold is set by a successful OperationGetHold.
	Hold Hold
}

// Hold describes a hold. The fields other than State are zero unless it is HoldOpen.
type Hold struct {
	State     HoldState
	AccountID uint64
	Amount    uint64
	Deadline  time.Time
}

// DecodeResult decodes the result of a Completion or an Event.
func DecodeResult(bytes []byte) (Result, error) {
	if len(bytes) < resultBytes || len(bytes) == C.sizeof_flatlog_card_result {
		return Result{}, fmt.Errorf("flatlog: a result of %d bytes is not that of a request of version 2", len(bytes))
	}
	result := Result{
		Code:      ResultCode(bytes[0]),
		Available: binary.LittleEndian.Uint64(bytes[1:]),
		Held:      binary.LittleEndian.Uint64(bytes[9:]),
	}
	if hold := bytes[resultBytes:]; len(hold) == holdBytes {
		result.Hold.State = HoldState(hold[0])
		if result.Hold.State == HoldOpen {
			result.Hold.AccountID = binary.LittleEndian.Uint64(hold[1:])
			result.Hold.Amount = binary.LittleEndian.Uint64(hold[9:])
			result.Hold.Deadline = time.Unix(0, int64(binary.LittleEndian.Uint64(hold[17:])))
		}
	}
	return result, nil
}

// WasApplied reports whether a command with this result has taken effect exactly once, now or as an earlier original.
func (code ResultCode) WasApplied(operation Operation) bool {
	return bool(C.flatlog_ledger_was_applied(C.uint8_t(operation), C.uint8_t(code)))
}

// WasAttemptApplied is WasApplied for a caller that knows whether it has sent the command before. A first attempt has
// no original, so the code of a repeat then means that another command has the same id.
func (code ResultCode) WasAttemptApplied(operation Operation, isFirstAttempt bool) bool {
	return bool(C.flatlog_ledger_was_attempt_applied(C.uint8_t(operation), C.uint8_t(code), C.bool(isFirstAttempt)))
}

// SubmitLedger sends request as a command or a query, by its operation. Pass the result to DecodeResult.
func (c *Client) SubmitLedger(ctx context.Context, request Request) *Call {
	payload := request.Append(nil)
	if Operation(payload[0]) != request.Operation {
		return newFailedCall(ErrZeroHoldID)
	}
	if request.Operation == OperationBalance || request.Operation == OperationGetHold {
		return c.SubmitQuery(ctx, payload)
	}
	return c.SubmitCommand(ctx, payload)
}

// ExecuteLedger returns the ledger's answer to request. A decline is a Result, not an error.
func (c *Client) ExecuteLedger(ctx context.Context, request Request) (Result, error) {
	completion, err := c.SubmitLedger(ctx, request).Wait(ctx)
	if err != nil {
		return Result{}, err
	}
	result, err := DecodeResult(completion.Result())
	if err != nil {
		return Result{}, newOutcomeUnknownError(err) // Another state machine has applied it.
	}
	return result, nil
}
