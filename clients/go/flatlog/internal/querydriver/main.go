// The Go driver of tests/clients/test_long_queries.py.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"runtime"
	"time"

	"flatlog.internal/flatlog.git/clients/go/flatlog"
)

func main() {
	client, err := flatlog.Open(os.Args[1], flatlog.Options{Timeout: time.Minute})
	if err != nil {
		log.Fatal(err)
	}
	var completions []flatlog.Completion
	for _, query := range os.Args[2:] {
		completion, err := client.ExecuteQuery(context.Background(), []byte(query))
		if err != nil {
			log.Fatal(err)
		}
		completions = append(completions, completion)
	}
	client.Close()
	runtime.GC()
	for i := range completions {
		fmt.Printf("%x\n", completions[i].Result())
	}
}
