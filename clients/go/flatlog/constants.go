package flatlog

// #include <flatlog/flatlog.h>
import "C"

// Status says what became of a request. StatusOK: applied exactly once. StatusOutcomeUnknown: applied at most once,
// possibly later. Otherwise never applied.
type Status uint8

const (
	StatusOK              Status = 0
	StatusBusy            Status = 1
	StatusNotLeader       Status = 2
	StatusOutcomeUnknown  Status = 3
	StatusSessionExpired  Status = 4
	StatusResultDiscarded Status = 5
	StatusInvalidRequest  Status = 6
)

func (s Status) String() string { return C.GoString(C.flatlog_get_status_name(C.uint8_t(s))) }

// Reason is the cause of StatusBusy or StatusInvalidRequest.
type Reason uint8

const (
	ReasonNone                   Reason = 0
	ReasonRingFull               Reason = 1
	ReasonWindowFull             Reason = 2
	ReasonSessionsFull           Reason = 3
	ReasonLogFull                Reason = 4
	ReasonQueueFull              Reason = 5
	ReasonChangeInProgress       Reason = 6
	ReasonMalformedFrame         Reason = 16
	ReasonCommandTooLarge        Reason = 17
	ReasonSequenceReused         Reason = 18
	ReasonMarkAboveSequence      Reason = 19
	ReasonWindowSizeOutOfRange   Reason = 20
	ReasonSessionOfOtherIdentity Reason = 21
	ReasonPermissionDenied       Reason = 22
	ReasonFaultInjectionDisabled Reason = 23
	ReasonUnknownReplica         Reason = 24
	ReasonReplicaIDUsed          Reason = 25
	ReasonReplicaNotCaughtUp     Reason = 26
	ReasonMemberCountOutOfRange  Reason = 27
	ReasonQueryFailed            Reason = 28
	ReasonLearnerCertificate     Reason = 29
	ReasonUpgradeIncomplete      Reason = 30
	ReasonRevocationsFull        Reason = 31
	ReasonResultTooLarge         Reason = 32
	ReasonCommandSkipped         Reason = 33
)

func (r Reason) String() string { return C.GoString(C.flatlog_get_reason_name(C.uint8_t(r))) }

// Operation is a ledger operation. OperationBalance and OperationGetHold are queries.
type Operation uint8

const (
	OperationDeposit Operation = 1
	OperationHold    Operation = 2
	OperationRelease Operation = 3
	OperationSettle  Operation = 4
	OperationBalance Operation = 5
	OperationGetHold Operation = 6
)

// ResultCode is CodeOK, or why the ledger declined a request. See docs/guide/ledger.md.
type ResultCode uint8

const (
	CodeOK                ResultCode = 0
	CodeMalformedRequest  ResultCode = 1
	CodeUnknownAccount    ResultCode = 2
	CodeInsufficientFunds ResultCode = 3
	CodeBalanceOverflow   ResultCode = 4
	CodeDuplicateHold     ResultCode = 5
	CodeUnknownHold       ResultCode = 6
	CodeHoldReleased      ResultCode = 7
	CodeHoldSettled       ResultCode = 8
	CodeHoldExpired       ResultCode = 9
	CodeSettleAboveHold   ResultCode = 10
	CodeAccountsFull      ResultCode = 11
	CodeHoldsFull         ResultCode = 12
	CodeEarlyReleasesFull ResultCode = 13
	CodeDuplicateDeposit  ResultCode = 14
	CodeIDConflict        ResultCode = 15
	CodeIDTooOld          ResultCode = 16
	CodeIDTooNew          ResultCode = 17
	CodeHoldMismatch      ResultCode = 18
	CodeDepositsFull      ResultCode = 19
	CodeReversed          ResultCode = 20
	CodeIDsFull           ResultCode = 21
	CodeBatchesFull       ResultCode = 22
	CodeCurrencyMismatch  ResultCode = 23
	CodeAccountClosed     ResultCode = 24
	CodeAccountFrozen     ResultCode = 25
	CodeStaleVersion      ResultCode = 26
	CodeRowProcessed      ResultCode = 27
	CodeRowOutOfOrder     ResultCode = 28
	CodeUnknownMessage    ResultCode = 29
	CodeUnknownBatch      ResultCode = 30
)

func (code ResultCode) String() string {
	return C.GoString(C.flatlog_ledger_get_code_name(C.uint8_t(code)))
}

// HoldState is the state of a hold.
type HoldState uint8

const (
	HoldOpen          HoldState = 1
	HoldReleased      HoldState = 2
	HoldSettled       HoldState = 3
	HoldExpired       HoldState = 4
	HoldReleasedEarly HoldState = 5
)

// CardOperation is a card command or, from CardGetAccount on, a query.
type CardOperation uint8

const (
	CardSetAccount CardOperation = 7
	CardHold       CardOperation = 8
	CardAdjust     CardOperation = 9
	CardPost       CardOperation = 10
	CardGetAccount CardOperation = 11
	CardGetHold    CardOperation = 12
	CardGetOutcome CardOperation = 13
	CardGetBatch   CardOperation = 14
)

// CardFlags modify a CardHold, CardAdjust or CardPost. See docs/guide/ledger.md.
type CardFlags uint8

const (
	FlagForce   CardFlags = 1
	FlagPartial CardFlags = 2
	FlagFinal   CardFlags = 4
	FlagReverse CardFlags = 8
	FlagBatch   CardFlags = 16
)

// AccountStatus says which unforced commands an account accepts.
type AccountStatus uint8

const (
	AccountActive AccountStatus = 0
	AccountFrozen AccountStatus = 1
	AccountClosed AccountStatus = 2
)
