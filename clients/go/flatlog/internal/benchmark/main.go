// The Go part of scripts/benchmark_clients.sh.
// Usage: benchmark CLUSTER_TOML {loop RATE | threads RATE | closed GOROUTINE_COUNT}
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"sort"
	"strconv"
	"sync"
	"time"

	"flatlog.internal/flatlog.git/clients/go/flatlog"
)

const (
	warmupSeconds   = 1
	measuredSeconds = 2
)

var options = flatlog.Options{WindowSize: 16384}

// A command's token is its number, which determines its due time.
type openLoopRun struct {
	rate           int
	latencies      []time.Duration
	start          time.Time
	command        [64]byte
	nextToken      int
	_              [64]byte
	completedCount int
	failureCount   int
}

func startRun(rate int) *openLoopRun {
	latencies := make([]time.Duration, rate*(warmupSeconds+measuredSeconds))
	for i := range latencies {
		latencies[i] = -1 // Touches the pages.
	}
	return &openLoopRun{rate: rate, latencies: latencies, start: time.Now()}
}

func (r *openLoopRun) measureTimeSinceDue(token int) time.Duration {
	return time.Since(r.start) - time.Duration(token)*time.Second/time.Duration(r.rate)
}

// A refused command is offered again, and stays due at its original time.
func (r *openLoopRun) submitDueCommands(submit func(token uint64, command []byte) error) {
	for ; r.nextToken < len(r.latencies) && r.measureTimeSinceDue(r.nextToken) >= 0; r.nextToken++ {
		request := flatlog.Request{Operation: flatlog.OperationDeposit, AccountID: uint64(r.nextToken % 1000), Amount: 1}
		request.Append(r.command[:0])
		if submit(uint64(r.nextToken), r.command[:]) != nil {
			return
		}
	}
}

func (r *openLoopRun) recordCompletion(token int, completion *flatlog.Completion) {
	r.latencies[token] = r.measureTimeSinceDue(token)
	if result, err := flatlog.DecodeResult(completion.Result()); err != nil || result.Code != flatlog.CodeOK {
		r.failureCount++
	}
	r.completedCount++
}

func (r *openLoopRun) printReport() {
	printLatencies(r.latencies[r.rate*warmupSeconds:], r.failureCount)
}

func printLatencies(latencies []time.Duration, failureCount int) {
	sort.Slice(latencies, func(i, j int) bool { return latencies[i] < latencies[j] })
	fmt.Printf("commands_per_s=%d p50_us=%d p99_us=%d max_us=%d failures=%d\n", len(latencies)/measuredSeconds,
		latencies[len(latencies)/2].Microseconds(), latencies[len(latencies)*99/100].Microseconds(),
		latencies[len(latencies)-1].Microseconds(), failureCount)
}

func runLoop(configPath string, rate int) {
	loop := requireValue(flatlog.OpenEventLoop(configPath, options))
	defer loop.Close()
	run := startRun(rate)
	for run.completedCount < len(run.latencies) {
		run.submitDueCommands(loop.QueueCommand)
		completions := requireValue(loop.Poll(0))
		for i := range completions {
			run.recordCompletion(int(completions[i].Token), &completions[i])
		}
	}
	run.printReport()
}

func runThreads(configPath string, rate int) {
	client := requireValue(flatlog.Open(configPath, options))
	defer client.Close()
	calls := make(chan *flatlog.Call, options.WindowSize-2) // With one at each end, the window is never exceeded.
	run := startRun(rate)
	go func() {
		for run.nextToken < len(run.latencies) {
			run.submitDueCommands(func(_ uint64, command []byte) error {
				calls <- client.SubmitCommand(context.Background(), command)
				return nil
			})
		}
	}()
	for token := range run.latencies {
		completion, _ := (<-calls).Wait(context.Background()) // After an error there is no result, which is counted.
		run.recordCompletion(token, &completion)
	}
	run.printReport()
}

// executeDeposits makes one blocking call at a time, and checks each balance of the new account accountID.
func executeDeposits(client *flatlog.Client, accountID uint64, start time.Time) (latencies []time.Duration, failureCount int) {
	var command [64]byte
	flatlog.Request{Operation: flatlog.OperationDeposit, AccountID: accountID, Amount: 1}.Append(command[:0])
	balance := uint64(0)
	for submitTime := time.Since(start); submitTime < measuredSeconds*time.Second; {
		completion, err := client.ExecuteCommand(context.Background(), command[:])
		completionTime := time.Since(start)
		if err == nil {
			balance++
		}
		if result, err := flatlog.DecodeResult(completion.Result()); err != nil || result.Available != balance {
			failureCount++
		} else if submitTime >= 0 {
			latencies = append(latencies, completionTime-submitTime)
		}
		submitTime = completionTime
	}
	return latencies, failureCount
}

func runClosedLoop(configPath string, goroutineCount int) {
	client := requireValue(flatlog.Open(configPath, options))
	defer client.Close()
	start := time.Now().Add(warmupSeconds * time.Second)
	var allLatencies []time.Duration
	var totalFailureCount int
	var lock sync.Mutex
	var group sync.WaitGroup
	for i := 0; i < goroutineCount; i++ {
		group.Add(1)
		go func(accountID uint64) {
			defer group.Done()
			latencies, failureCount := executeDeposits(client, accountID, start)
			lock.Lock()
			defer lock.Unlock()
			allLatencies = append(allLatencies, latencies...)
			totalFailureCount += failureCount
		}(uint64(start.UnixNano()) + uint64(i))
	}
	group.Wait()
	printLatencies(allLatencies, totalFailureCount)
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	run := map[string]func(string, int){"loop": runLoop, "threads": runThreads, "closed": runClosedLoop}[os.Args[2]]
	run(os.Args[1], requireValue(strconv.Atoi(os.Args[3])))
}
