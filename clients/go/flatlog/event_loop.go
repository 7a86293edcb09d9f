package flatlog

/*
#include <stdlib.h>
#include <flatlog/flatlog.h>

// cgo checks each argument whose target may hold pointers, and allocates to do so. These types need no check.
static int32_t submit_request(uintptr_t client, const uint8_t* payload, size_t size_bytes, uint64_t token,
                              int64_t timeout_ns, uint32_t flags) {
  return flatlog_client_submit((flatlog_client*)client, payload, size_bytes, token, timeout_ns, flags);
}

// With a type that has pointers, cgo would check the whole EventLoop, and allocate.
static int32_t poll_completions(uintptr_t client, uint8_t* completions, size_t capacity, int64_t timeout_ns) {
  return flatlog_client_poll((flatlog_client*)client, (flatlog_completion*)completions, capacity, timeout_ns);
}
*/
import "C"

import (
	"fmt"
	"sync"
	"time"
	"unsafe"
)

const (
	defaultTimeout = 5 * time.Second
	pollBatchSize  = 256

	submitCommand   = 0
	submitQuery     = C.FLATLOG_SUBMIT_QUERY
	submitDeferred  = C.FLATLOG_SUBMIT_DEFERRED
	submitCoalesced = C.FLATLOG_SUBMIT_COALESCED
)

// Options configures a Client or an EventLoop. Zero values select the defaults.
type Options struct {
	// CertificateName names NAME.pem and NAME.key in the configuration's TLS directory. The default is "client".
	CertificateName string
	// WindowSize limits the distance from the oldest unfinished command to the newest. The default is 256, and the
	// maximum 16,384.
	WindowSize uint32
	// Timeout limits opening, and each request with all its retries. The default is 5 s.
	Timeout time.Duration
	// WaitInOverload suits a bulk load: an overload does not limit the unfinished requests. The leader may still
	// refuse them.
	WaitInOverload bool
}

// Completion is the final outcome of a command or query. It has the layout of flatlog_completion.
type Completion struct {
	Token uint64
	// Index is that of the command's entry, or of the last entry that the query saw, if Status is StatusOK.
	Index          uint64
	Status         Status
	Reason         Reason
	resultSize     uint16
	longResultSize uint32
	longResult     *byte // Poll replaces it by a copy in Go memory.
	result         [C.FLATLOG_MAX_RESULT_BYTES]byte
}

var _ [C.sizeof_flatlog_completion]byte = [unsafe.Sizeof(Completion{})]byte{}

// Result returns the state machine's result. The slice points into c, or is shared by its copies.
func (c *Completion) Result() []byte {
	if c.longResult != nil {
		return unsafe.Slice(c.longResult, c.longResultSize)
	}
	return c.result[:c.resultSize]
}

// Returning these does not allocate.
var (
	errWindowFull = &RefusedError{Status: StatusBusy, Reason: ReasonWindowFull}
	errQueueFull  = &RefusedError{Status: StatusBusy, Reason: ReasonQueueFull}
)

// EventLoop is one session, driven by the caller. Submitting and polling allocate nothing. Any goroutine may submit
// while one polls. Retries, timeouts and keep-alives happen inside Poll, so keep calling it while idle.
//
// The submit methods copy the bytes. If they return nil, exactly one Completion with the token follows. Otherwise
// nothing was sent, and the error is ErrClosed or a *RefusedError.
type EventLoop struct {
	timeout time.Duration
	// C calls hold the read lock, so that Close cannot free the handle during one.
	handleLock  sync.RWMutex
	handle      *C.flatlog_client
	completions [pollBatchSize]Completion
	// No completion from this index on has a longResult.
	longResultEnd int
}

// OpenEventLoop blocks until the session is registered. configPath is the cluster's cluster.toml.
func OpenEventLoop(configPath string, options Options) (*EventLoop, error) {
	if options.Timeout < 0 {
		return nil, fmt.Errorf("flatlog: Timeout=%v is negative", options.Timeout)
	}
	if options.Timeout == 0 {
		options.Timeout = defaultTimeout
	}
	path := C.CString(configPath)
	defer C.free(unsafe.Pointer(path))
	values := C.flatlog_client_options{
		connect_timeout_ns: C.int64_t(options.Timeout),
		window_size:        C.uint32_t(options.WindowSize),
	}
	if options.WaitInOverload {
		values.flags = C.FLATLOG_CLIENT_WAIT_IN_OVERLOAD
	}
	if options.CertificateName != "" {
		values.certificate_name = C.CString(options.CertificateName)
		defer C.free(unsafe.Pointer(values.certificate_name))
	}
	var failure C.flatlog_error
	handle := C.flatlog_client_open(path, &values, &failure)
	if handle == nil {
		return nil, convertError(&failure)
	}
	return &EventLoop{timeout: options.Timeout, handle: handle}, nil
}

// SubmitCommand sends a command at once.
func (l *EventLoop) SubmitCommand(token uint64, command []byte) error {
	return l.submitRequest(token, command, l.timeout, submitCommand)
}

// QueueCommand sends a command at the next Poll, in one write with the others.
func (l *EventLoop) QueueCommand(token uint64, command []byte) error {
	return l.submitRequest(token, command, l.timeout, submitDeferred)
}

// SubmitQuery sends a linearizable read at once.
func (l *EventLoop) SubmitQuery(token uint64, query []byte) error {
	return l.submitRequest(token, query, l.timeout, submitQuery)
}

// Poll waits up to maxWait for completions. They are valid until the next call. The only error is ErrClosed.
func (l *EventLoop) Poll(maxWait time.Duration) ([]Completion, error) {
	l.handleLock.RLock()
	defer l.handleLock.RUnlock()
	if l.handle == nil {
		return nil, ErrClosed
	}
	// C must not overwrite a Go pointer, because it has no write barrier.
	for ; l.longResultEnd > 0; l.longResultEnd-- {
		l.completions[l.longResultEnd-1].longResult = nil
	}
	output := (*C.uint8_t)(unsafe.Pointer(&l.completions[0]))
	count := C.poll_completions(l.handleAddress(), output, pollBatchSize, C.int64_t(maxWait))
	if count == C.FLATLOG_SHUT_DOWN {
		return nil, ErrClosed
	}
	for i := range l.completions[:count] {
		if completion := &l.completions[i]; completion.longResult != nil {
			completion.longResult = &append([]byte(nil), completion.Result()...)[0]
			l.longResultEnd = i + 1
		}
	}
	return l.completions[:count], nil
}

// DescribeCluster explains StatusNotLeader. The error matches ErrRejected or ErrUnavailable.
func (l *EventLoop) DescribeCluster() error {
	l.handleLock.RLock()
	defer l.handleLock.RUnlock()
	if l.handle == nil {
		return ErrClosed
	}
	var description C.flatlog_error
	C.flatlog_client_describe_cluster(l.handle, &description)
	return convertError(&description)
}

// Close closes the session, and returns nil. The outcome of an unfinished command is unknown.
func (l *EventLoop) Close() error {
	l.shutDown()
	l.handleLock.Lock()
	defer l.handleLock.Unlock()
	C.flatlog_client_close(l.handle)
	l.handle = nil
	return nil
}

// shutDown refuses further requests. Poll returns ErrClosed after the last completion.
func (l *EventLoop) shutDown() {
	l.handleLock.RLock()
	defer l.handleLock.RUnlock()
	if l.handle != nil {
		C.flatlog_client_shut_down(l.handle)
	}
}

func (l *EventLoop) handleAddress() C.uintptr_t {
	return C.uintptr_t(uintptr(unsafe.Pointer(l.handle)))
}

func (l *EventLoop) submitRequest(token uint64, payload []byte, timeout time.Duration, flags uint32) error {
	l.handleLock.RLock()
	defer l.handleLock.RUnlock()
	if l.handle == nil {
		return ErrClosed
	}
	var data *C.uint8_t
	if len(payload) > 0 {
		data = (*C.uint8_t)(&payload[0])
	}
	reason := C.submit_request(l.handleAddress(), data, C.size_t(len(payload)), C.uint64_t(token),
		C.int64_t(timeout), C.uint32_t(flags))
	switch reason {
	case C.FLATLOG_REASON_NONE:
		return nil
	case C.FLATLOG_SHUT_DOWN:
		return ErrClosed
	case C.FLATLOG_REASON_WINDOW_FULL:
		return errWindowFull
	case C.FLATLOG_REASON_QUEUE_FULL:
		return errQueueFull
	}
	return &RefusedError{Status: StatusInvalidRequest, Reason: Reason(reason)}
}
