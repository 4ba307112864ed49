package ingest

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	srt "github.com/datarhei/gosrt"

	"github.com/steadycast/steadycast/internal/camera/tap"
)

// The library throws away what it holds when a connection ends, which is the last of a flight, as long as its latency.
// It has no option for that. But once it has told its peer it tells its logger, and goes on handing packets on until that returns.

// srtEvents takes what the library logs of one port's connections.
type srtEvents struct {
	srt.Logger
	access tap.Access
	drains sync.Map // a func() for each connection, by its socket's id
}

func newSRTEvents(access tap.Access) *srtEvents {
	return &srtEvents{Logger: srt.NewLogger(nil), access: access}
}

// Print implements srt.Logger. The library does not say who the callers are that it turns away by itself.
func (e *srtEvents) Print(topic string, socket uint32, _ int, message func() string) {
	switch topic {
	case "handshake:recv:error":
		e.access.Refuse(nil, message()+"; SRT needs version 1.4.1 or later in live mode, with tlpktdrop and nakreport left on")
	case "connection:close":
		if message() != "stopping all routines and channels" {
			return
		}
		if drain, ok := e.drains.LoadAndDelete(socket); ok {
			drain.(func())()
		}
	}
}

// drainSRT returns once all that a connection holds has been read. Its reader adds to turns before and after each packet.
func drainSRT(life context.Context, conn srt.Conn, turns *atomic.Int64) {
	const look, slack = 20 * time.Millisecond, 5 * time.Second
	var stats srt.Statistics
	if life.Err() != nil { // it is we who hang up
		return
	}
	// A newer call may take its place meanwhile, which need not cost it its end.
	for began, emptyAt := time.Now(), int64(-1); life.Err() == nil || time.Since(began) < slack; time.Sleep(look) {
		conn.Stats(&stats)
		now := turns.Load()
		if now == emptyAt || time.Since(began) > time.Duration(stats.Instantaneous.MsRecvTsbPdDelay)*time.Millisecond+slack {
			return
		}
		if stats.Instantaneous.PktRecvBuf == 0 && now%2 == 1 {
			emptyAt = now
		}
	}
}
