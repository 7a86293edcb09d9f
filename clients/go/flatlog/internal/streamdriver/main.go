// The Go driver of tests/clients/test_archived_stream.py.
package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log"
	"os"
	"strconv"
	"time"

	"flatlog.internal/flatlog.git/clients/go/flatlog"
)

func requireValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	options := flatlog.SubscriptionOptions{
		ArchiveDirectories: []string{os.Args[2]},
		CertificateName:    os.Args[3],
		Start:              flatlog.StartMode(requireValue(strconv.Atoi(os.Args[4]))),
		LastIndex:          requireValue(strconv.ParseUint(os.Args[6], 10, 64)),
	}
	if options.Start == flatlog.StartAtTime {
		options.StartTime = time.Unix(0, requireValue(strconv.ParseInt(os.Args[5], 10, 64)))
	}
	subscription := requireValue(flatlog.Subscribe(os.Args[1], options))
	defer subscription.Close()
	output := bufio.NewWriter(os.Stdout)
	defer output.Flush()
	fmt.Fprintln(output, subscription.NextIndex())
	for {
		events, err := subscription.Read(context.Background())
		if err == io.EOF {
			return
		}
		for _, event := range requireValue(events, err) {
			fmt.Fprintln(output, event.Index)
		}
	}
}
