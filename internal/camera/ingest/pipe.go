package ingest

import (
	"context"
	"io"
)

// OpenPipe reads MPEG-TS from a pipe, which it closes with the stream.
func OpenPipe(ctx context.Context, c Config, pipe io.ReadCloser) (*Stream, error) {
	return open(ctx, c, func(s *Stream) (func() error, error) {
		s.closesWithIt(pipe)
		buffer := make([]byte, maxDatagram)
		next := pieces(func() (piece, error) {
			n, err := pipe.Read(buffer)
			return piece{data: buffer[:n]}, err
		})
		return func() error { return s.readPlain(next, false) }, nil
	})
}

// CodecAt returns that of the video in MPEG-TS, from its first bytes. It reports whether more of them could change that.
// It returns none if some picture has no timestamp, since only a decoder can tell when that is shown.
func CodecAt(start []byte) (codec Codec, undecided bool) {
	const enough = 3 // pictures, of which the last may be the first B-frame
	d := &demuxer{assembler: assembler{emit: func(Unit) {}}, tables: map[uint16][]byte{}}
	for stamped := 0; len(start) >= tsPacket; start = start[tsPacket:] {
		last := d.dts
		if start[0] != syncByte || d.packet(start[:tsPacket]) != nil || d.codec != "" && d.codec != H264 && d.codec != H265 {
			return d.codec, false
		}
		if d.unstamped {
			return "", false
		}
		if d.dts != last {
			stamped++
		}
		if stamped == enough {
			return d.codec, false
		}
	}
	return d.codec, len(start) == 0 || start[0] == syncByte
}
