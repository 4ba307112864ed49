package whip

import (
	"context"
	"net"
	"time"
)

// A kernel repeats a lost SYN after a second, which is half of what a join may
// take. So while none is answered, more connections are begun beside the first.
// Each costs 60 bytes, and the server never accepts those that lose.
const (
	// FirstSpare is longer than most round trips, so that most joins send none.
	FirstSpare = 150 * time.Millisecond
	// Losses come in runs, so the others follow closely.
	SpareEvery = 50 * time.Millisecond
	Spares     = 10
	// SpareLife ends a spare when its kernel would begin to repeat it.
	SpareLife = time.Second
)

// Connect opens a connection, as [net.Dialer.DialContext] does.
type Connect func(ctx context.Context, network, address string) (net.Conn, error)

// joining marks the context of a join's offer. Other dials get no spares: those that
// look for a way round a silence are mostly behind a full queue, and would add to it.
type joining struct{}

// Eagerly returns a Connect that, for a join, does not wait for TCP to notice a loss.
// The first attempt to be answered decides, whether by a connection or a refusal.
func Eagerly(connect Connect) Connect {
	type result struct {
		conn net.Conn
		err  error
	}
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		if ctx.Value(joining{}) != true {
			return connect(ctx, network, address)
		}
		ctx, decided := context.WithTimeout(ctx, patience)
		defer decided()
		first := make(chan result)
		attempt := func(life time.Duration) {
			alive, cancel := context.WithCancel(ctx)
			defer cancel()
			defer time.AfterFunc(life, cancel).Stop()
			conn, err := connect(alive, network, address)
			if err != nil && alive.Err() != nil {
				return
			}
			select {
			case first <- result{conn, err}:
			case <-ctx.Done():
				if err == nil {
					conn.Close()
				}
			}
		}
		go attempt(patience)
		again := time.NewTimer(FirstSpare)
		defer again.Stop()
		for spares := 0; ; {
			select {
			case r := <-first:
				return r.conn, r.err
			case <-ctx.Done():
				return nil, ctx.Err()
			case <-again.C:
				go attempt(SpareLife)
				if spares++; spares < Spares {
					again.Reset(SpareEvery)
				}
			}
		}
	}
}
