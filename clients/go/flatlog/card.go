package flatlog

// #include <flatlog/flatlog.h>
import "C"

import (
	"context"
	"fmt"
	"time"
	"unsafe"
)

// DeriveID returns the id for the network's key of a message or a transaction. It is equal in every language.
func DeriveID(key []byte) ID {
	return convertID(C.flatlog_card_derive_id(getAddress(key), C.size_t(len(key))))
}

// RowID returns the id of a row of this batch, for a request with FlagBatch. Rows start at 1. It returns 0,
// which is not a valid id, unless the low 32 bits of this id are 0, as in a derived id.
func (id ID) RowID(rowNumber uint32) ID {
	return convertID(C.flatlog_card_make_row_id(id.toC(), C.uint32_t(rowNumber)))
}

func getAddress(bytes []byte) unsafe.Pointer {
	if len(bytes) == 0 {
		return nil
	}
	return unsafe.Pointer(&bytes[0])
}

// CardRequest is a card command or query. The fields that the operation does not use must be zero; docs/guide/ledger.md
// lists them.
type CardRequest struct {
	Operation CardOperation
	Flags     CardFlags
	// ID and OriginTime identify a message. OriginTime is in seconds since the Unix epoch.
	ID             ID
	OriginTime     uint32
	AccountID      uint64
	CounterpartyID uint64
	HoldID         ID
	// Amount is in minor units, and Currency is an ISO 4217 number.
	Amount   uint64
	Currency uint16
	// TimeoutSeconds is the lifetime of a hold. For a new hold, 0 selects the cluster's default.
	TimeoutSeconds uint32
	Version        uint32
	CreditLimit    uint64
	Status         AccountStatus
}

// Append appends the 64-byte wire form to buffer. User data may follow it, up to 512 bytes in all. The error of a
// request that is not valid matches ErrInvalidRequest.
func (r CardRequest) Append(buffer []byte) ([]byte, error) {
	fields := C.flatlog_card_request{
		operation:       C.uint8_t(r.Operation),
		flags:           C.uint8_t(r.Flags),
		id:              r.ID.toC(),
		origin_time_s:   C.uint32_t(r.OriginTime),
		account_id:      C.uint64_t(r.AccountID),
		counterparty_id: C.uint64_t(r.CounterpartyID),
		hold_id:         r.HoldID.toC(),
		amount:          C.uint64_t(r.Amount),
		currency:        C.uint16_t(r.Currency),
		timeout_s:       C.uint32_t(r.TimeoutSeconds),
		version:         C.uint32_t(r.Version),
		credit_limit:    C.uint64_t(r.CreditLimit),
		status:          C.uint8_t(r.Status),
	}
	payload := C.flatlog_card_encode_request(fields)
	if payload.bytes[0] == 0 {
		return buffer, fmt.Errorf("%w: %s", ErrInvalidRequest, C.GoString(C.flatlog_card_get_request_error(fields)))
	}
	return append(buffer, (*[C.sizeof_flatlog_card_payload]byte)(unsafe.Pointer(&payload))[:]...), nil
}

// DecodeCardRequest decodes the payload of an Event. It fails for a command of version 2 and for a malformed one.
func DecodeCardRequest(payload []byte) (CardRequest, error) {
	fields := C.flatlog_card_decode_request(getAddress(payload), C.size_t(len(payload)))
	if fields.operation == 0 {
		return CardRequest{}, fmt.Errorf("flatlog: a payload of %d bytes is not a valid card request", len(payload))
	}
	return CardRequest{
		Operation:      CardOperation(fields.operation),
		Flags:          CardFlags(fields.flags),
		ID:             convertID(fields.id),
		OriginTime:     uint32(fields.origin_time_s),
		AccountID:      uint64(fields.account_id),
		CounterpartyID: uint64(fields.counterparty_id),
		HoldID:         convertID(fields.hold_id),
		Amount:         uint64(fields.amount),
		Currency:       uint16(fields.currency),
		TimeoutSeconds: uint32(fields.timeout_s),
		Version:        uint32(fields.version),
		CreditLimit:    uint64(fields.credit_limit),
		Status:         AccountStatus(fields.status),
	}, nil
}

// CardResult is the answer to a card command. Code is CodeOK exactly if the command has taken effect, now or as an
// earlier original.
type CardResult struct {
	Code                               ResultCode
	IsRepeat, HoldWasOpen, HasBalances bool
	AppliedAmount                      uint64
	// Posted, Held, Available and HoldRemaining are the present values, also in a repeat.
	Posted        int64
	Held          uint64
	Available     int64
	HoldRemaining uint64
	OriginalIndex uint64
}

// AccountResult is the answer to GetAccount. In it and the other queries' answers, only Code is set unless it is CodeOK.
type AccountResult struct {
	Code        ResultCode
	Status      AccountStatus
	Currency    uint16
	Version     uint32
	Posted      int64
	Held        uint64
	Available   int64
	CreditLimit uint64
}

// HoldResult is the answer to GetCardHold.
type HoldResult struct {
	Code                ResultCode
	Deadline            time.Time
	Remaining, Captured uint64
}

// OutcomeResult is the answer to GetOutcome. OutcomeCode is what a repeat of the message gets.
type OutcomeResult struct {
	Code, OutcomeCode            ResultCode
	AppliedAmount, OriginalIndex uint64
}

// BatchResult is the answer to GetBatch.
type BatchResult struct {
	Code                                 ResultCode
	NextRow, AppliedCount, DeclinedCount uint32
	AppliedSum, DeclinedSum              uint64
}

// loadResult copies bytes to the C struct that has their layout. Passing a pointer to C would allocate.
func loadResult[T any](bytes []byte) (fields T, err error) {
	target := unsafe.Slice((*byte)(unsafe.Pointer(&fields)), unsafe.Sizeof(fields))
	if len(bytes) != len(target) && (len(bytes) != resultBytes || ResultCode(bytes[0]) != CodeMalformedRequest) {
		return fields, fmt.Errorf("flatlog: a result of %d bytes is not that of the card request", len(bytes))
	}
	copy(target, bytes)
	return fields, nil
}

// DecodeCardResult decodes the result of a card command in a Completion or an Event.
func DecodeCardResult(bytes []byte) (CardResult, error) {
	fields, err := loadResult[C.flatlog_card_result](bytes)
	return CardResult{
		Code:          ResultCode(fields.code),
		IsRepeat:      fields.flags&C.FLATLOG_RESULT_IS_REPEAT != 0,
		HoldWasOpen:   fields.flags&C.FLATLOG_RESULT_HOLD_WAS_OPEN != 0,
		HasBalances:   fields.flags&C.FLATLOG_RESULT_HAS_BALANCES != 0,
		AppliedAmount: uint64(fields.applied_amount),
		Posted:        int64(fields.posted),
		Held:          uint64(fields.held),
		Available:     int64(fields.available),
		HoldRemaining: uint64(fields.hold_remaining),
		OriginalIndex: uint64(fields.original_index),
	}, err
}

// SubmitCard sends request as a command or a query, by its operation. Pass a command's result to DecodeCardResult.
func (c *Client) SubmitCard(ctx context.Context, request CardRequest) *Call {
	payload, err := request.Append(nil)
	if err != nil {
		return newFailedCall(err)
	}
	if request.Operation >= CardGetAccount {
		return c.SubmitQuery(ctx, payload)
	}
	return c.SubmitCommand(ctx, payload)
}

// ExecuteCard returns the ledger's answer to a card command. A decline is a CardResult, not an error.
func (c *Client) ExecuteCard(ctx context.Context, command CardRequest) (CardResult, error) {
	if command.Operation >= CardGetAccount {
		return CardResult{}, fmt.Errorf("%w: Operation=%d is not a command", ErrInvalidRequest, command.Operation)
	}
	completion, err := c.SubmitCard(ctx, command).Wait(ctx)
	if err != nil {
		return CardResult{}, err
	}
	result, err := DecodeCardResult(completion.Result())
	if err != nil {
		return CardResult{}, newOutcomeUnknownError(err) // Another state machine has applied it.
	}
	return result, nil
}

func executeCardQuery[T any](ctx context.Context, c *Client, query CardRequest) (fields T, err error) {
	completion, err := c.SubmitCard(ctx, query).Wait(ctx)
	if err != nil {
		return fields, err
	}
	return loadResult[T](completion.Result())
}

// GetAccount reads an account's balances and settings.
func (c *Client) GetAccount(ctx context.Context, accountID uint64) (AccountResult, error) {
	query := CardRequest{Operation: CardGetAccount, AccountID: accountID}
	fields, err := executeCardQuery[C.flatlog_card_account](ctx, c, query)
	return AccountResult{
		ResultCode(fields.code), AccountStatus(fields.status), uint16(fields.currency), uint32(fields.version),
		int64(fields.posted), uint64(fields.held), int64(fields.available), uint64(fields.credit_limit),
	}, err
}

// GetCardHold reads an open hold.
func (c *Client) GetCardHold(ctx context.Context, accountID uint64, holdID ID) (HoldResult, error) {
	query := CardRequest{Operation: CardGetHold, AccountID: accountID, HoldID: holdID}
	fields, err := executeCardQuery[C.flatlog_card_hold](ctx, c, query)
	result := HoldResult{Code: ResultCode(fields.code), Remaining: uint64(fields.remaining), Captured: uint64(fields.captured)}
	if fields.deadline_s != 0 {
		result.Deadline = time.Unix(int64(fields.deadline_s), 0)
	}
	return result, err
}

// GetOutcome reads the recorded outcome of a message.
func (c *Client) GetOutcome(ctx context.Context, id ID, originTime uint32) (OutcomeResult, error) {
	query := CardRequest{Operation: CardGetOutcome, ID: id, OriginTime: originTime}
	fields, err := executeCardQuery[C.flatlog_card_outcome](ctx, c, query)
	return OutcomeResult{
		ResultCode(fields.code), ResultCode(fields.outcome_code),
		uint64(fields.applied_amount), uint64(fields.original_index),
	}, err
}

// GetBatch reads a batch's next row and totals.
func (c *Client) GetBatch(ctx context.Context, batchID ID) (BatchResult, error) {
	fields, err := executeCardQuery[C.flatlog_card_batch](ctx, c, CardRequest{Operation: CardGetBatch, ID: batchID})
	return BatchResult{
		ResultCode(fields.code), uint32(fields.next_row), uint32(fields.applied_count), uint32(fields.declined_count),
		uint64(fields.applied_sum), uint64(fields.declined_sum),
	}, err
}
