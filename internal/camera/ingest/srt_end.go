package ingest

import (
	"context"
	"sync"

	srt "github.com/datarhei/gosrt"

	"github.com/steadycast/steadycast/internal/camera/tap"
)

// The library throws away what it holds when a connection ends, which is the last of a flight, as long as its latency.
// It has no option for that. But once it has told its peer it tells its logger, and goes on handing packets on until that returns.

// srtEvents takes what the library logs of one port's connections.
type srtEvents struct {
	srt.Logger
	access tap.Access
	calls  sync.Map // each *srtCall, by its socket's id

	open      context.Context // until the library closes its socket
	markEnded context.CancelFunc
}

func newSRTEvents(access tap.Access) *srtEvents {
	e := &srtEvents{Logger: srt.NewLogger(nil), access: access}
	e.open, e.markEnded = context.WithCancel(context.Background())
	return e
}

// call returns nil unless that connection is being read.
func (e *srtEvents) call(socket uint32) *srtCall {
	found, _ := e.calls.Load(socket)
	c, _ := found.(*srtCall)
	return c
}

// Print implements srt.Logger. The library does not say who the callers are that it turns away by itself.
func (e *srtEvents) Print(topic string, socket uint32, _ int, message func() string) {
	switch topic {
	case "handshake:recv:error":
		e.access.Refuse(nil, message()+"; SRT needs version 1.4.1 or later in live mode, with tlpktdrop and nakreport left on")
	case "data:recv:dump":
		if c := e.call(socket); c != nil {
			c.look()
		}
	case "connection:close":
		if c := e.call(socket); c != nil && message() == "stopping all routines and channels" {
			c.drain()
		}
	case "listen", "dial":
		if message() == "closing socket" {
			e.markEnded()
		}
	}
}
