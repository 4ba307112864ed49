package ingest

import (
	"context"
	"io"
)

// OpenPipe reads a pipe, which it closes with the stream. If that has a method Drain, Finish calls it to end the pipe after what has reached this machine.
func OpenPipe(ctx context.Context, c Config, pipe io.ReadCloser) (*Stream, error) {
	return open(ctx, c, func(s *Stream) (func() error, error) {
		s.closesWithIt(pipe)
		if d, drains := pipe.(interface{ Drain() }); drains {
			s.drain.Store(new(d.Drain))
		}
		s.anyCodec = c.AnyFormat
		return func() error { return s.readPlain(piecesOf(pipe), false) }, nil
	})
}

func piecesOf(r io.Reader) pieces {
	buffer := make([]byte, maxDatagram)
	return func() (piece, error) {
		n, err := r.Read(buffer)
		return piece{data: buffer[:n]}, err
	}
}

// CodecAt returns that of the video in MPEG-TS or FLV, from its first bytes. It reports whether more of them could say.
func CodecAt(start []byte) (codec Codec, undecided bool) {
	if IsFLV(start) {
		var f flvFile
		f.emit = func(Unit) {}
		err := f.write(start)
		return f.codec, f.codec == "" && err == nil
	}
	d := &demuxer{assembler: assembler{emit: func(Unit) {}}}
	for ; len(start) >= tsPacket; start = start[tsPacket:] {
		if start[0] != syncByte || d.packet(start[:tsPacket]) != nil || d.codec != "" {
			return d.codec, false
		}
	}
	return "", len(start) == 0 || start[0] == syncByte || len(start) < flvHeaderSize && start[0] == 'F'
}
