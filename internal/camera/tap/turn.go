package tap

import (
	"net"
	"sync/atomic"
	"time"
)

// firstTurn times a connection's first answer, from the first that is written to it.
type firstTurn struct {
	net.Conn
	took     func(time.Duration)
	asked    atomic.Pointer[time.Time]
	answered bool
}

// TimeFirstTurn returns conn, and tells took how long its first answer takes.
func TimeFirstTurn(conn net.Conn, took func(time.Duration)) net.Conn {
	return &firstTurn{Conn: conn, took: took}
}

func (f *firstTurn) Write(b []byte) (int, error) {
	f.asked.CompareAndSwap(nil, new(time.Now()))
	return f.Conn.Write(b)
}

func (f *firstTurn) Read(b []byte) (int, error) {
	n, err := f.Conn.Read(b)
	if asked := f.asked.Load(); n > 0 && asked != nil && !f.answered {
		f.answered = true
		f.took(time.Since(*asked))
	}
	return n, err
}
