// Prints what pgx sees of a server. PostgreSQL and Tideline must print the same.
package main

import (
	"context"
	"fmt"
	"log"
	"time"

	"github.com/jackc/pgx/v4"
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	ctx := context.Background()
	connection := must(pgx.Connect(ctx, ""))
	fmt.Println(connection.Ping(ctx))

	at := time.Date(2024, 3, 31, 1, 30, 0, 5000, time.UTC)
	row := func(name string) []any {
		return []any{name, 12.345, [16]byte{1}, at, at, 90 * time.Minute, []byte{0, 255}, map[string]int{"b": 1}, 0.25}
	}
	columns := []string{"name", "amount", "key", "at", "day", "wait", "body", "doc", "rate"}
	fmt.Println(must(connection.CopyFrom(ctx, pgx.Identifier{"items"}, columns, pgx.CopyFromRows([][]any{row("a"), row("é")}))))

	insert := "INSERT INTO items (name, amount, key, at, day, wait, body, doc, rate) VALUES ($1, $2, $3, $4, $5, $6, $7, $8, $9)"
	fmt.Println(must(connection.Prepare(ctx, "s", insert)).ParamOIDs)
	fmt.Println(must(connection.Exec(ctx, "s", row("b")...)))
	fmt.Println(connection.Deallocate(ctx, "s"))

	// A batch is one transaction, so its duplicate takes "c" with it.
	batch := &pgx.Batch{}
	batch.Queue(insert, row("c")...)
	batch.Queue(insert, row("a")...)
	fmt.Println(connection.SendBatch(ctx, batch).Close())

	fmt.Println(connection.BeginTxFunc(ctx, pgx.TxOptions{IsoLevel: pgx.RepeatableRead}, func(tx pgx.Tx) error {
		rows := must(tx.Query(ctx, "SELECT * FROM items WHERE name = ANY ($1) ORDER BY id LIMIT $2", []string{"a", "b", "c", "é"}, 9))
		for rows.Next() {
			fmt.Println(must(rows.Values()))
		}
		return rows.Err()
	}))
}
