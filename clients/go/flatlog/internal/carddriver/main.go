// Executes the card requests on standard input. tests/clients/test_card_scenarios.py has the format.
package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"reflect"
	"time"

	"flatlog.internal/flatlog.git/clients/go/flatlog"
)

func deriveID(key string) flatlog.ID {
	if key == "-" {
		return flatlog.ID{}
	}
	return flatlog.DeriveID([]byte(key))
}

func executeRequest(ctx context.Context, client *flatlog.Client, request flatlog.CardRequest) (any, error) {
	switch request.Operation {
	case flatlog.CardGetAccount:
		return client.GetAccount(ctx, request.AccountID)
	case flatlog.CardGetHold:
		return client.GetCardHold(ctx, request.AccountID, request.HoldID)
	case flatlog.CardGetOutcome:
		return client.GetOutcome(ctx, request.ID, request.OriginTime)
	case flatlog.CardGetBatch:
		return client.GetBatch(ctx, request.ID)
	}
	if payload, err := request.Append(nil); err == nil {
		if decoded, _ := flatlog.DecodeCardRequest(payload); decoded != request {
			log.Fatalf("decoded %+v, expected %+v", decoded, request)
		}
	}
	return client.ExecuteCard(ctx, request)
}

func printFields(result reflect.Value) {
	for index := 0; index < result.NumField(); index++ {
		switch value := result.Field(index).Interface().(type) {
		case bool:
			fmt.Print(value, " ")
		case time.Time:
			if value.IsZero() {
				value = time.Unix(0, 0)
			}
			fmt.Print(value.Unix(), " ")
		default:
			fmt.Printf("%d ", value)
		}
	}
	fmt.Println()
}

func main() {
	client, err := flatlog.Open(os.Args[1], flatlog.Options{Timeout: time.Minute})
	if err != nil {
		log.Fatal(err)
	}
	defer client.Close()
	for input := bufio.NewReader(os.Stdin); ; {
		var request flatlog.CardRequest
		var key, holdKey string
		var row uint32
		if _, err := fmt.Fscan(input, &key, &holdKey, &request.Operation, &request.Flags, &row, &request.OriginTime,
			&request.AccountID, &request.CounterpartyID, &request.Amount, &request.Currency, &request.TimeoutSeconds,
			&request.Version, &request.CreditLimit, &request.Status); err != nil {
			return
		}
		request.ID, request.HoldID = deriveID(key), deriveID(holdKey)
		if row != 0 {
			request.ID = request.ID.RowID(row)
		}
		var refusal *flatlog.RefusedError
		if result, err := executeRequest(context.Background(), client, request); errors.Is(err, flatlog.ErrInvalidRequest) {
			fmt.Println("invalid")
		} else if errors.As(err, &refusal) && refusal.Reason == flatlog.ReasonPermissionDenied {
			fmt.Println("permission_denied")
		} else if err != nil {
			log.Fatal(err)
		} else {
			printFields(reflect.ValueOf(result))
		}
	}
}
