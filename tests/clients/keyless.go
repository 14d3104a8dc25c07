// Pays without keys until its input ends, through pgxpool with default settings. Prints each success.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"sync"
	"sync/atomic"

	"github.com/jackc/pgconn"
	"github.com/jackc/pgx/v4"
	"github.com/jackc/pgx/v4/pgxpool"
)

func pay(pool *pgxpool.Pool, payer, number int) {
	const insert = "INSERT INTO paid VALUES ($1, $2) RETURNING serial"
	ctx := context.Background()
	var serial int64
	var err error
	if payer%2 == 0 {
		err = pool.QueryRow(ctx, insert, payer, number).Scan(&serial)
	} else {
		err = pool.BeginFunc(ctx, func(tx pgx.Tx) error { return tx.QueryRow(ctx, insert, payer, number).Scan(&serial) })
	}
	var refusal *pgconn.PgError
	if err == nil {
		fmt.Println(payer, number, serial)
	} else if !errors.As(err, &refusal) || refusal.Code != "40001" {
		log.Fatal(err)
	}
}

func main() {
	pool, err := pgxpool.Connect(context.Background(), "")
	if err != nil {
		log.Fatal(err)
	}
	var stopping atomic.Bool
	var payers sync.WaitGroup
	for payer := 0; payer < 4; payer++ {
		payers.Add(1)
		go func(payer int) {
			defer payers.Done()
			for number := 0; !stopping.Load(); number++ {
				pay(pool, payer, number)
			}
		}(payer)
	}
	io.ReadAll(os.Stdin)
	stopping.Store(true)
	payers.Wait()
}
