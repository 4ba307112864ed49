package ingest

import (
	"errors"
	"time"

	srt "github.com/datarhei/gosrt"
	"golang.org/x/time/rate"
)

// A caller may send 100 Mbps of video with its headers, and a backlog of so many bytes more.
const mostSRTBytesASecond, mostSRTBurst = 110e6 / 8, 16 << 20

var errTooFast = errors.New("it keeps sending over 100 Mbps; to push a file, give ffmpeg -re")

// limitRate hangs up on a caller who stays over the limit. Reading slowly holds no SRT sender back, and all callers share one socket.
func (s *Stream) limitRate(received func() uint64) {
	allowed, before := rate.NewLimiter(mostSRTBytesASecond, mostSRTBurst), uint64(0)
	for tick := time.Tick(100 * time.Millisecond); s.life.Err() == nil; <-tick {
		total := received()
		if !allowed.AllowN(time.Now(), int(total-before)) {
			s.Close(errTooFast)
		}
		before = total
	}
}

func bytesReceived(conn srt.Conn) func() uint64 {
	return func() uint64 {
		var stats srt.Statistics
		conn.Stats(&stats)
		return stats.Accumulated.ByteRecv
	}
}
