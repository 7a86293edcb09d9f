// tests/clients/test_languages.py starts the cluster, and injects the faults that these tests request. They share
// the cluster, and run in this order.
package flatlog_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"flatlog.internal/flatlog.git/clients/go/flatlog"
)

var (
	configPath = os.Getenv("FLATLOG_CONFIG")
	options    = flatlog.Options{Timeout: time.Minute}
	ctx        = context.Background()
)

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func expectEqual[T comparable](t *testing.T, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("got %+v, expected %+v", actual, expected)
	}
}

func expectError(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("got the error %v, expected %v", err, expected)
	}
}

func openClient(t *testing.T, options flatlog.Options) *flatlog.Client {
	client := requireValue(flatlog.Open(configPath, options))
	t.Cleanup(func() { client.Close() })
	return client
}

func injectFault(line string) {
	fmt.Println(line)
	requireValue(os.Stdin.Read(make([]byte, 1)))
}

func makeDeposit(accountID uint64) flatlog.Request {
	return flatlog.Request{Operation: flatlog.OperationDeposit, AccountID: accountID, Amount: 1}
}

func readAvailable(client *flatlog.Client, accountID uint64) uint64 {
	query := flatlog.Request{Operation: flatlog.OperationBalance, AccountID: accountID}
	return requireValue(client.ExecuteLedger(ctx, query)).Available
}

func TestOpenErrors(t *testing.T) {
	_, err := flatlog.Open("missing.toml", options)
	expectEqual(t, strings.Contains(err.Error(), "missing.toml"), true)
	if os.Getenv("FLATLOG_TLS") == "true" {
		_, err = flatlog.Open(configPath, flatlog.Options{CertificateName: "subscriber", Timeout: time.Minute})
		expectError(t, err, flatlog.ErrRejected)
	}
}

func TestLedger(t *testing.T) {
	client := openClient(t, options)
	execute := func(operation flatlog.Operation, id flatlog.ID, amount uint64) flatlog.Result {
		request := flatlog.Request{Operation: operation, ID: id, AccountID: 1, Amount: amount}
		return requireValue(client.ExecuteLedger(ctx, request))
	}
	expectEqual(t, flatlog.ID{Low: 1<<64 - 1, High: 1}.String(), "36893488147419103231")
	depositID, holdID := flatlog.NewID(), flatlog.NewID()
	expectEqual(t, execute(flatlog.OperationDeposit, depositID, 100), flatlog.Result{Available: 100})
	code := execute(flatlog.OperationDeposit, depositID, 100).Code
	expectEqual(t, code.String(), "duplicate_deposit")
	expectEqual(t, code.WasApplied(flatlog.OperationDeposit), true)
	expectEqual(t, code.WasAttemptApplied(flatlog.OperationDeposit, true), false)
	expectEqual(t, execute(flatlog.OperationHold, holdID, 30), flatlog.Result{Available: 70, Held: 30})
	hold := execute(flatlog.OperationGetHold, holdID, 0).Hold
	expectEqual(t, hold, flatlog.Hold{State: flatlog.HoldOpen, AccountID: 1, Amount: 30, Deadline: hold.Deadline})
	expectEqual(t, hold.Deadline.After(time.Now()), true)
	expectEqual(t, execute(flatlog.OperationSettle, holdID, 20), flatlog.Result{Available: 80})
	expectEqual(t, execute(flatlog.OperationHold, flatlog.NewID(), 81).Code, flatlog.CodeInsufficientFunds)

	_, err := client.ExecuteCommand(ctx, make([]byte, 4097))
	var refusal *flatlog.RefusedError
	expectEqual(t, errors.As(err, &refusal) && refusal.Reason == flatlog.ReasonCommandTooLarge, true)
	_, err = client.ExecuteLedger(ctx, flatlog.Request{Operation: flatlog.OperationHold, AccountID: 1, Amount: 1})
	expectError(t, err, flatlog.ErrZeroHoldID)
	cancelled, cancel := context.WithCancel(ctx)
	cancel()
	_, err = client.ExecuteLedger(cancelled, makeDeposit(1))
	expectEqual(t, err == context.Canceled, true)
	expectEqual(t, readAvailable(client, 1), 80)
}

func TestSubscriptionDeliversResultsAndExpiries(t *testing.T) {
	client := openClient(t, options)
	hold := flatlog.Request{
		Operation: flatlog.OperationHold, ID: flatlog.NewID(), AccountID: 1, Amount: 5, TimeoutMillis: 1,
	}
	completion := requireValue(client.SubmitLedger(ctx, hold).Wait(ctx))
	subscriptionOptions := flatlog.SubscriptionOptions{FirstIndex: completion.Index, IncludeResults: true}
	subscription := requireValue(flatlog.Subscribe(configPath, subscriptionOptions))
	var events []flatlog.Event
	for len(events) < 2 {
		events = append(events, requireValue(subscription.Read(ctx))...)
	}
	expectEqual(t, requireValue(flatlog.DecodeRequest(events[0].Payload)), hold)
	expectEqual(t, bytes.Equal(events[0].Result, completion.Result()), true)
	expiry := *events[1].Expiry
	expectEqual(t, expiry, flatlog.Expiry{
		HoldID: hold.ID, AccountID: 1, Amount: 5, Deadline: expiry.Deadline, Available: 80,
	})
	time.AfterFunc(10*time.Millisecond, func() { subscription.Close() })
	_, err := subscription.Read(ctx)
	expectError(t, err, flatlog.ErrClosed)

	subscriptionOptions = flatlog.SubscriptionOptions{FirstIndex: completion.Index, LastIndex: completion.Index}
	subscription = requireValue(flatlog.Subscribe(configPath, subscriptionOptions))
	defer subscription.Close()
	expectEqual(t, len(requireValue(subscription.Read(ctx))[0].Result), 0)
	_, err = subscription.Read(ctx)
	expectError(t, err, io.EOF)
	expectEqual(t, subscription.NextIndex(), completion.Index+1)

	position := subscription.Position()
	resumed := requireValue(flatlog.Subscribe(configPath, flatlog.SubscriptionOptions{
		FirstIndex: position.NextIndex, PreviousChecksum: position.PreviousChecksum ^ 1,
	}))
	defer resumed.Close()
	expectEqual(t, position.PreviousChecksum != 0, true)
	_, err = resumed.Read(ctx)
	expectError(t, err, flatlog.ErrLogConflict)
}

func TestExpiryOfAForcedCardHoldHasItsOverdraft(t *testing.T) {
	client := openClient(t, options)
	requireValue(client.ExecuteCard(ctx, flatlog.CardRequest{Operation: flatlog.CardSetAccount, AccountID: 9, Version: 1}))
	var result flatlog.CardResult
	for _, timeout := range []uint32{3600, 1} {
		result = requireValue(client.ExecuteCard(ctx, flatlog.CardRequest{
			Operation: flatlog.CardHold, Flags: flatlog.FlagForce, ID: flatlog.NewID(), OriginTime: uint32(time.Now().Unix()),
			AccountID: 9, HoldID: flatlog.NewID(), Amount: 5, TimeoutSeconds: timeout,
		}))
	}
	subscription := requireValue(flatlog.Subscribe(configPath, flatlog.SubscriptionOptions{
		FirstIndex: result.OriginalIndex + 1, IncludeResults: true,
	}))
	defer subscription.Close()
	expiry := *requireValue(subscription.Read(ctx))[0].Expiry
	expectEqual(t, expiry, flatlog.Expiry{
		HoldID: expiry.HoldID, AccountID: 9, Amount: 5, Deadline: expiry.Deadline, Held: 5, Overdraft: 5, IsCardHold: true,
	})
}

func TestSubscriptionBeyondTheLog(t *testing.T) {
	subscription := requireValue(flatlog.Subscribe(configPath, flatlog.SubscriptionOptions{FirstIndex: 1 << 50}))
	defer subscription.Close()
	_, err := subscription.Read(ctx)
	expectError(t, err, flatlog.ErrIndexBeyondLog)
}

func TestEventLoopAllocatesNothing(t *testing.T) {
	loop := requireValue(flatlog.OpenEventLoop(configPath, flatlog.Options{WindowSize: 1, Timeout: time.Minute}))
	defer loop.Close()
	buffer := make([]byte, 0, 64)
	expectEqual(t, testing.AllocsPerRun(200, func() {
		request := flatlog.Request{Operation: flatlog.OperationDeposit, ID: flatlog.NewID(), AccountID: 2, Amount: 1}
		expectEqual(t, loop.QueueCommand(7, request.Append(buffer)) == nil, true)
		expectError(t, loop.QueueCommand(8, request.Append(buffer)), flatlog.ErrBusy)
		var completions []flatlog.Completion
		for len(completions) == 0 {
			completions = requireValue(loop.Poll(time.Minute))
		}
		expectEqual(t, completions[0].Token, 7)
		expectEqual(t, requireValue(flatlog.DecodeResult(completions[0].Result())).Code, flatlog.CodeOK)
	}), 0)
}

func TestCardCodingAllocatesNothing(t *testing.T) {
	key, buffer, result := []byte("abc"), make([]byte, 0, 64), make([]byte, 56)
	expectEqual(t, testing.AllocsPerRun(200, func() {
		request := flatlog.CardRequest{Operation: flatlog.CardPost, ID: flatlog.DeriveID(key), CounterpartyID: 1}
		expectEqual(t, len(requireValue(request.Append(buffer))), 64)
		expectEqual(t, requireValue(flatlog.DecodeCardResult(result)).Code, flatlog.CodeOK)
	}), 0)
}

func TestCloseFinishesTheCallsInProgress(t *testing.T) {
	bulkOptions := options
	bulkOptions.WaitInOverload = true // On a loaded host, the burst can exceed the library's limit.
	client := openClient(t, bulkOptions)
	var calls []*flatlog.Call
	for len(calls) < 100 {
		calls = append(calls, client.SubmitLedger(ctx, makeDeposit(3)))
	}
	client.Close()
	for _, call := range calls {
		requireValue(call.Wait(ctx))
	}
	_, err := client.ExecuteQuery(ctx, nil)
	expectError(t, err, flatlog.ErrClosed)
}

// The deposits have no ids, so only the session keeps a retry from being applied twice.
func TestLeaderKill(t *testing.T) {
	client := openClient(t, options)
	firstIndex := requireValue(client.ExecuteQuery(ctx, nil)).Index + 1
	subscription := requireValue(flatlog.Subscribe(configPath, flatlog.SubscriptionOptions{FirstIndex: firstIndex}))
	defer subscription.Close()
	var isKilled atomic.Bool
	var appliedCount atomic.Uint64
	var appliedIndexes sync.Map
	var workers sync.WaitGroup
	for worker := 0; worker < 32; worker++ {
		workers.Add(1)
		go func() {
			defer workers.Done()
			for countAfterKill := 0; countAfterKill < 20; {
				if completion, err := client.SubmitLedger(ctx, makeDeposit(4)).Wait(ctx); !errors.Is(err, flatlog.ErrBusy) {
					appliedIndexes.Store(requireValue(completion, err).Index, true)
					appliedCount.Add(1)
				}
				if isKilled.Load() {
					countAfterKill++
				}
			}
		}()
	}
	events := requireValue(subscription.Read(ctx))
	injectFault("kill the leader")
	isKilled.Store(true)
	workers.Wait()
	expectEqual(t, readAvailable(client, 4), appliedCount.Load())
	for uint64(len(events)) < appliedCount.Load() {
		events = append(events, requireValue(subscription.Read(ctx))...)
	}
	for _, event := range events {
		_, wasApplied := appliedIndexes.LoadAndDelete(event.Index)
		expectEqual(t, wasApplied, true)
	}
}

func TestStoppedCluster(t *testing.T) {
	client := openClient(t, options)
	injectFault("stop the cluster")
	short, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
	defer cancel()
	query, command := client.SubmitQuery(short, nil), client.SubmitCommand(short, nil)
	cancel()
	_, err := command.Wait(short)
	expectEqual(t, errors.Is(err, flatlog.ErrOutcomeUnknown) || errors.Is(err, flatlog.ErrUnavailable), true)
	_, err = query.Wait(ctx)
	expectError(t, err, flatlog.ErrUnavailable)
	_, err = flatlog.Open(configPath, flatlog.Options{Timeout: 50 * time.Millisecond})
	expectError(t, err, flatlog.ErrUnavailable)
}
