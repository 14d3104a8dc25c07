// Makes each payment on standard input ("key payer payee amount") exactly once. Uses pgx 4.
//
// PGHOST and PGPORT list every node, separated by commas.
package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"regexp"
	"strings"
	"time"

	"github.com/jackc/pgconn"
	"github.com/jackc/pgx/v4"
)

var temporaryStates = regexp.MustCompile("^(08|40|53|57|25006)")
var errNoAccount = errors.New("an account does not exist")

// Given the whole list, pgx 4.15 spends all of connect_timeout on the first silent node. So try each in turn.
func connect(ctx context.Context, turn int) (*pgx.Conn, error) {
	hosts, ports := strings.Split(os.Getenv("PGHOST"), ","), strings.Split(os.Getenv("PGPORT"), ",")
	options := "target_session_attrs=read-write connect_timeout=2 host=" + hosts[turn%len(hosts)]
	if port := ports[turn%len(ports)]; port != "" {
		options += " port=" + port
	}
	return pgx.Connect(ctx, options)
}

func pay(ctx context.Context, connection *pgx.Conn, key string, payer, payee, amount int64) error {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second) // A paused primary never answers.
	defer cancel()
	return connection.BeginFunc(ctx, func(tx pgx.Tx) error {
		tag, err := tx.Exec(ctx, "INSERT INTO transfers VALUES ($1, $2, $3, $4) ON CONFLICT (key) DO NOTHING",
			key, payer, payee, amount)
		if err != nil || tag.RowsAffected() == 0 { // With no row, an earlier attempt was saved.
			return err
		}
		tag, err = tx.Exec(ctx, `UPDATE accounts
			SET balance = balance - CASE id WHEN $1 THEN $3::bigint ELSE 0 END + CASE id WHEN $2 THEN $3 ELSE 0 END
			WHERE id IN ($1, $2)`, payer, payee, amount)
		if rows := tag.RowsAffected(); err == nil && (rows == 0 || rows == 1 && payer != payee) {
			return errNoAccount
		}
		return err
	})
}

func main() {
	ctx := context.Background()
	var connection *pgx.Conn
	var turn int
	var key string
	var payer, payee, amount int64
	for input := bufio.NewScanner(os.Stdin); input.Scan(); {
		// Without %d, a leading zero would make a number octal.
		if _, err := fmt.Sscanf(input.Text(), "%s %d %d %d", &key, &payer, &payee, &amount); err != nil {
			log.Fatal(err)
		}
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
			var err error
			if connection == nil || connection.IsClosed() {
				connection, err = connect(ctx, turn)
				turn++
			}
			if err == nil {
				if err = pay(ctx, connection, key, payer, payee, amount); err == nil {
					break
				}
				connection.Close(ctx)
			}
			var refusal *pgconn.PgError
			refused := err == errNoAccount || errors.As(err, &refusal) && !temporaryStates.MatchString(refusal.Code)
			// Past the deadline the outcome is unknown: keep the key, and try again later.
			if refused || time.Now().After(deadline) {
				log.Fatal(err)
			}
		}
		fmt.Println("paid", key)
	}
}
