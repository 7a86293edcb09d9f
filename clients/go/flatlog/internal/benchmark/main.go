// The Go part of scripts/benchmark_clients.sh. Usage: benchmark CLUSTER_TOML loop|threads RATE
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"sort"
	"strconv"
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
	measured := r.latencies[r.rate*warmupSeconds:]
	sort.Slice(measured, func(i, j int) bool { return measured[i] < measured[j] })
	fmt.Printf("p50_us=%d p99_us=%d max_us=%d failures=%d\n", measured[len(measured)/2].Microseconds(),
		measured[len(measured)*99/100].Microseconds(), measured[len(measured)-1].Microseconds(), r.failureCount)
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

func requireValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	run := map[string]func(string, int){"loop": runLoop, "threads": runThreads}[os.Args[2]]
	run(os.Args[1], requireValue(strconv.Atoi(os.Args[3])))
}
