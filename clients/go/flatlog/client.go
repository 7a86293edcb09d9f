// Package flatlog is the client of flatlog, a replicated command log. It wraps libflatlog.so, which it finds with
// pkg-config. docs/guide/go.md is the guide.
package flatlog

// #cgo pkg-config: flatlog
import "C"

import (
	"context"
	"errors"
	"math"
	"runtime"
	"sync"
	"time"
)

// Finishing a call takes about 1 us, so another goroutine finishes a batch of this size while the dispatcher polls.
const minParallelBatchSize = 32

// Client is one session with a cluster. It follows the leader, and applies each command at most once. It is safe for
// concurrent use.
type Client struct {
	loop   *EventLoop
	closed chan struct{}
	calls  callTable
}

// Call is a request in progress.
type Call struct {
	done       chan struct{}
	isQuery    bool
	completion Completion
	err        error
}

// Done returns a channel that is closed when the request has ended.
func (c *Call) Done() <-chan struct{} { return c.done }

// Wait returns a completion with StatusOK, or an error. If ctx ends first, the request continues, and a command's
// error matches both ErrOutcomeUnknown and ctx.Err().
func (c *Call) Wait(ctx context.Context) (Completion, error) {
	if ctx.Done() == nil { // Faster than a select.
		<-c.done
		return c.completion, c.err
	}
	select {
	case <-c.done:
	case <-ctx.Done():
	}
	select {
	case <-c.done:
		return c.completion, c.err
	default:
	}
	if c.isQuery {
		return Completion{}, ctx.Err()
	}
	return Completion{}, newOutcomeUnknownError(ctx.Err())
}

// Open blocks until the session is registered. configPath is the cluster's cluster.toml.
func Open(configPath string, options Options) (*Client, error) {
	loop, err := OpenEventLoop(configPath, options)
	if err != nil {
		return nil, err
	}
	client := &Client{loop: loop, closed: make(chan struct{})}
	go client.dispatchCompletions()
	return client, nil
}

// ExecuteCommand returns once command is committed and applied.
func (c *Client) ExecuteCommand(ctx context.Context, command []byte) (Completion, error) {
	return c.SubmitCommand(ctx, command).Wait(ctx)
}

// ExecuteQuery returns the result of a linearizable read.
func (c *Client) ExecuteQuery(ctx context.Context, query []byte) (Completion, error) {
	return c.SubmitQuery(ctx, query).Wait(ctx)
}

// SubmitCommand sends a copy of command, without waiting for the cluster. Retries end at the deadline of ctx or after
// Options.Timeout, whichever is first.
func (c *Client) SubmitCommand(ctx context.Context, command []byte) *Call {
	return c.submitRequest(ctx, command, submitCommand)
}

// SubmitQuery is SubmitCommand for a linearizable read.
func (c *Client) SubmitQuery(ctx context.Context, query []byte) *Call {
	return c.submitRequest(ctx, query, submitQuery)
}

// Close refuses further requests, waits until the unfinished ones complete or time out, closes the session and
// returns nil.
func (c *Client) Close() error {
	c.loop.shutDown()
	<-c.closed
	return nil
}

func (c *Client) submitRequest(ctx context.Context, payload []byte, flags uint32) *Call {
	call := &Call{done: make(chan struct{}), isQuery: flags == submitQuery}
	timeout, err := limitTimeout(ctx, c.loop.timeout)
	if err == nil {
		token := c.calls.add(call)
		if err = c.loop.submitRequest(token, payload, timeout, flags|submitCoalesced); err != nil {
			c.calls.remove(token)
		}
	}
	if err != nil {
		return newFailedCall(err)
	}
	return call
}

func newFailedCall(err error) *Call {
	call := &Call{done: make(chan struct{}), err: err}
	close(call.done)
	return call
}

// limitTimeout returns a positive duration that ends by the deadline of ctx, or an error if ctx has ended.
func limitTimeout(ctx context.Context, timeout time.Duration) (time.Duration, error) {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline && time.Until(deadline) < timeout {
		if timeout = time.Until(deadline); timeout <= 0 {
			return 0, context.DeadlineExceeded
		}
	}
	return timeout, ctx.Err()
}

func (c *Client) dispatchCompletions() {
	defer close(c.closed)
	defer c.loop.Close()
	var finishers sync.WaitGroup
	defer finishers.Wait()
	for {
		completions, err := c.loop.Poll(math.MaxInt64)
		if err != nil {
			return
		}
		if len(completions) < minParallelBatchSize {
			c.finishCalls(completions)
		} else {
			finishers.Add(1)
			go func(completions []Completion) {
				defer finishers.Done()
				c.finishCalls(completions)
			}(append([]Completion(nil), completions...))
		}
		// The last goroutine that was woken is queued on this thread, which is about to block in C.
		runtime.Gosched()
	}
}

func (c *Client) finishCalls(completions []Completion) {
	for _, completion := range completions {
		call := c.calls.remove(completion.Token)
		call.completion, call.err = completion, c.convertStatus(completion.Status, completion.Reason)
		close(call.done)
	}
}

func (c *Client) convertStatus(status Status, reason Reason) error {
	switch {
	case status == StatusOK:
		return nil
	case status == StatusOutcomeUnknown && reason != ReasonNone:
		return newOutcomeUnknownError(errors.New("reason=" + reason.String()))
	case status == StatusOutcomeUnknown || status > StatusInvalidRequest:
		// Not wrapped: a caller that retries on ErrUnavailable must not retry this.
		return newOutcomeUnknownError(errors.New(c.loop.DescribeCluster().Error()))
	case status != StatusNotLeader:
		return &RefusedError{Status: status, Reason: reason}
	}
	cause := c.loop.DescribeCluster()
	if errors.Is(cause, ErrRejected) {
		return &RefusedError{StatusInvalidRequest, ReasonPermissionDenied, cause}
	}
	return &RefusedError{status, reason, cause}
}
