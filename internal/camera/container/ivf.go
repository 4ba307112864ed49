package container

import (
	"io"
	"math"
	"time"
)

// TicksPerSecond is the clock of what ffmpeg is fed.
const TicksPerSecond = 90_000

// IVFHeader begins a stream whose timestamps are in ticksPerSecond.
func IVFHeader(fourCC string, width, height int) []byte {

	header := le.AppendUint16(le.AppendUint16([]byte("DKIF\x00\x00\x20\x00"+fourCC), uint16(width)), uint16(height))
	return le.AppendUint64(le.AppendUint32(le.AppendUint32(header, TicksPerSecond), 1), 0)
}

// WriteIVF writes a frame, after the stream's header if it is the first.
func WriteIVF(w io.Writer, header []byte, stamp int64, frame []byte) error {

	_, err := w.Write(le.AppendUint64(le.AppendUint32(header, uint32(len(frame))), uint64(stamp)))
	if err == nil {
		_, err = w.Write(frame)
	}
	return err
}

// Ticks rounds a timestamp to those.
func Ticks(stamp time.Duration) int64 { return int64(math.Round(stamp.Seconds() * TicksPerSecond)) }
