// The Go driver of tests/clients/test_bulk_load.py.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"flatlog.internal/flatlog.git/clients/go/flatlog"
)

func main() {
	client, err := flatlog.Open(os.Args[1], flatlog.Options{Timeout: 5 * time.Minute, WaitInOverload: true})
	if err != nil {
		log.Fatal(err)
	}
	calls := make([]*flatlog.Call, 100)
	for i := len(calls) - 1; i >= 0; i-- {
		if i == 0 {
			fmt.Scanln()
		}
		calls[i] = client.SubmitCommand(context.Background(), []byte("a"))
	}
	for _, call := range calls {
		if _, err := call.Wait(context.Background()); err != nil {
			log.Fatal(err)
		}
	}
	client.Close()
}
