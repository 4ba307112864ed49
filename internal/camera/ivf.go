package camera

import (
	"encoding/binary"
	"io"
)

// ticksPerSecond is the clock of what ffmpeg is fed.
const ticksPerSecond = 90_000

// ivfHeader begins a stream whose timestamps are in ticksPerSecond.
func ivfHeader(fourCC string, width, height int) []byte {
	le := binary.LittleEndian
	header := le.AppendUint16(le.AppendUint16([]byte("DKIF\x00\x00\x20\x00"+fourCC), uint16(width)), uint16(height))
	return le.AppendUint64(le.AppendUint32(le.AppendUint32(header, ticksPerSecond), 1), 0)
}

// writeIVF writes a frame, after the stream's header if it is the first.
func writeIVF(w io.Writer, header []byte, stamp int64, frame []byte) error {
	le := binary.LittleEndian
	_, err := w.Write(le.AppendUint64(le.AppendUint32(header, uint32(len(frame))), uint64(stamp)))
	if err == nil {
		_, err = w.Write(frame)
	}
	return err
}
