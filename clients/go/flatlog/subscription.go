package flatlog

// #include <stdlib.h>
// #include <flatlog/flatlog.h>
import "C"

import (
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"
)

// A read in C cannot be cancelled, so each one is short.
const maxReadTime = 50 * time.Millisecond

// StartMode selects where a subscription starts that has no saved position.
type StartMode uint32

const (
	// StartAtPosition starts at FirstIndex.
	StartAtPosition StartMode = C.FLATLOG_START_POSITION
	// StartAtEarliest starts at the oldest entry that a node or an archive has at the first Read.
	StartAtEarliest StartMode = C.FLATLOG_START_EARLIEST
	// StartAtLatest starts after every command that was acknowledged before Subscribe.
	StartAtLatest StartMode = C.FLATLOG_START_LATEST
	// StartAtTime starts at the first entry whose log time is at least StartTime.
	StartAtTime StartMode = C.FLATLOG_START_TIME
)

// SubscriptionOptions configures a Subscription. Zero values select the defaults.
type SubscriptionOptions struct {
	// FirstIndex and LastIndex are inclusive. By default the subscription starts at 1 and never finishes.
	FirstIndex, LastIndex uint64
	// IncludeResults also delivers each ledger command's result and each expiry, from a local copy of the ledger.
	IncludeResults bool
	// UnavailableTimeout is how long Read retries while no node serves. The default is 10 s.
	UnavailableTimeout time.Duration
	// PreviousChecksum is saved together with FirstIndex. Without it, any log that is long enough is accepted.
	PreviousChecksum uint64
	// Start applies unless FirstIndex is above 1.
	Start StartMode
	// StartTime is required with StartAtTime, and invalid otherwise.
	StartTime time.Time
	// ArchiveDirectories are archives and backups of the cluster. They supply the entries that no node retains.
	ArchiveDirectories []string
	// CertificateName selects NAME.pem and NAME.key in the TLS directory. The default is "subscriber".
	CertificateName string
}

// Position is what a consumer saves in order to continue. The checksum covers the whole log before NextIndex.
type Position struct{ NextIndex, PreviousChecksum uint64 }

// Event is a committed command or an expiry. One entry causes any number of expiries, and then at most one command.
type Event struct {
	Index uint64
	// Time is the log time, which never decreases.
	Time      time.Time
	SessionID uint64
	Sequence  uint64
	Payload   []byte
	// Result is empty without IncludeResults.
	Result []byte
	// Expiry is nil for a command.
	Expiry *Expiry
}

// Expiry describes a hold that expired.
type Expiry struct {
	HoldID    ID
	AccountID uint64
	Amount    uint64
	Deadline  time.Time
	// Available and Held are the account's amounts after the expiry.
	Available, Held uint64
	// Overdraft is by how much the available amount is below 0. Available is then 0.
	Overdraft  uint64
	IsCardHold bool
}

// Subscription reads the committed log in order, and fails over without a gap or duplicate. Any goroutine may close it.
type Subscription struct {
	isClosed   atomic.Bool
	position   atomic.Pointer[Position]
	handleLock sync.Mutex
	handle     *C.flatlog_subscription
	failure    *C.flatlog_error
}

// Subscribe returns a subscription that connects on first use, except to find the position of StartAtLatest or
// StartAtTime. With an empty configPath it reads only the archives, and finishes at their end.
func Subscribe(configPath string, options SubscriptionOptions) (*Subscription, error) {
	path := C.CString(configPath)
	defer C.free(unsafe.Pointer(path))
	values := C.flatlog_subscription_options{
		first_index:            C.uint64_t(options.FirstIndex),
		previous_checksum:      C.uint64_t(options.PreviousChecksum),
		last_index:             C.uint64_t(options.LastIndex),
		unavailable_timeout_ns: C.int64_t(options.UnavailableTimeout),
		start:                  C.uint32_t(options.Start),
	}
	if options.Start == StartAtTime || !options.StartTime.IsZero() {
		if !time.Unix(0, options.StartTime.UnixNano()).Equal(options.StartTime) {
			return nil, fmt.Errorf("flatlog: StartTime=%v is not between the years 1678 and 2262", options.StartTime)
		}
		values.start_timestamp_ns = C.int64_t(options.StartTime.UnixNano())
	}
	if options.CertificateName != "" {
		values.certificate_name = C.CString(options.CertificateName)
		defer C.free(unsafe.Pointer(values.certificate_name))
	}
	// C memory, because cgo forbids Go pointers in the options.
	pathCount := len(options.ArchiveDirectories) + 1
	values.archive_directories = (**C.char)(C.malloc(C.size_t(pathCount) * C.size_t(unsafe.Sizeof(path))))
	defer C.free(unsafe.Pointer(values.archive_directories))
	paths := unsafe.Slice((*uintptr)(unsafe.Pointer(values.archive_directories)), pathCount)
	paths[pathCount-1] = 0
	for i, directory := range options.ArchiveDirectories {
		text := unsafe.Pointer(C.CString(directory))
		defer C.free(text)
		paths[i] = uintptr(text)
	}
	if options.IncludeResults {
		values.includes_results = 1
	}
	s := &Subscription{failure: new(C.flatlog_error)}
	if s.handle = C.flatlog_subscription_open(path, &values, s.failure); s.handle == nil {
		return nil, convertError(s.failure)
	}
	s.updatePosition()
	return s, nil
}

// Read waits for the next events, which belong to the caller. It returns io.EOF after LastIndex. It may be called
// again after any error other than ErrClosed.
func (s *Subscription) Read(ctx context.Context) ([]Event, error) {
	s.handleLock.Lock()
	defer s.handleLock.Unlock()
	for !s.isClosed.Load() {
		if C.flatlog_subscription_is_finished(s.handle) {
			return nil, io.EOF
		}
		timeout, err := limitTimeout(ctx, maxReadTime)
		if err != nil {
			return nil, err
		}
		var events *C.flatlog_event
		count := C.flatlog_subscription_read(s.handle, &events, C.int64_t(timeout), s.failure)
		if count < 0 {
			return nil, convertError(s.failure)
		}
		s.updatePosition()
		if count > 0 {
			return convertEvents(unsafe.Slice(events, count)), nil
		}
	}
	return nil, ErrClosed
}

// Position returns the FirstIndex and PreviousChecksum with which a new subscription continues without a gap or
// duplicate.
func (s *Subscription) Position() Position { return *s.position.Load() }

// NextIndex returns Position().NextIndex.
func (s *Subscription) NextIndex() uint64 { return s.Position().NextIndex }

func (s *Subscription) updatePosition() {
	s.position.Store(&Position{
		NextIndex:        uint64(C.flatlog_subscription_get_next_index(s.handle)),
		PreviousChecksum: uint64(C.flatlog_subscription_get_previous_checksum(s.handle)),
	})
}

// Close ends a Read in progress, frees the subscription and returns nil.
func (s *Subscription) Close() error {
	s.isClosed.Store(true)
	s.handleLock.Lock()
	defer s.handleLock.Unlock()
	C.flatlog_subscription_close(s.handle)
	s.handle = nil
	return nil
}

func convertEvents(sources []C.flatlog_event) []Event {
	events := make([]Event, len(sources))
	for i, source := range sources {
		events[i] = Event{
			Index:     uint64(source.index),
			Time:      time.Unix(0, int64(source.timestamp_ns)),
			SessionID: uint64(source.session_id),
			Sequence:  uint64(source.sequence),
			Payload:   C.GoBytes(unsafe.Pointer(source.payload), C.int(source.payload_size_bytes)),
			Result:    C.GoBytes(unsafe.Pointer(source.result), C.int(source.result_size_bytes)),
		}
		if source._type == C.FLATLOG_EVENT_EXPIRY {
			events[i].Expiry = &Expiry{
				HoldID:     convertID(source.expiry.hold_id),
				AccountID:  uint64(source.expiry.account_id),
				Amount:     uint64(source.expiry.amount),
				Deadline:   time.Unix(0, int64(source.expiry.deadline_ns)),
				Available:  uint64(source.expiry.available),
				Held:       uint64(source.expiry.held),
				Overdraft:  uint64(source.expiry_overdraft),
				IsCardHold: source.expiry_is_card_hold != 0,
			}
		}
	}
	return events
}
