package ingest

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/bluenviron/gortmplib/pkg/rawmessage"
)

// What a sender can make us hold.
const (
	longestRTMPMessage = 10 << 20
	mostUnfinished     = 16 << 20
	mostChunkStreams   = 1024
)

// chunkReader joins RTMP's chunks into messages (§5.3). The library's reader holds any amount of unfinished messages,
// knows no chunk stream over 63, and needs every chunk to repeat an extended timestamp.
type chunkReader struct {
	from       *bufio.Reader
	chunkSize  int
	streams    map[uint32]*chunkStream
	unfinished int
	// omitsStamps says that the sender does not repeat extended timestamps, as the specification of 2009 had it.
	omitsStamps bool
	err         error // the first from reading
}

// chunkStream is what a chunk's header may leave out, and the message so far.
type chunkStream struct {
	stamp, delta uint32
	extended     bool
	length       int
	kind         uint8
	body         []byte
}

func newChunkReader(from io.Reader) *chunkReader {
	return &chunkReader{from: bufio.NewReaderSize(from, 64<<10), chunkSize: 128, streams: map[uint32]*chunkStream{}}
}

// readChunk returns a message if the next chunk is its last.
func (r *chunkReader) readChunk() (*rawmessage.Message, error) {
	s, err := r.readHeader()
	if err != nil {
		return nil, err
	}
	have, size := len(s.body), min(r.chunkSize, s.length-len(s.body))
	if r.unfinished += size; s.length > longestRTMPMessage {
		return nil, fmt.Errorf("it sent a message of %d bytes, and the limit is %d MB", s.length, longestRTMPMessage>>20)
	} else if r.unfinished > mostUnfinished {
		return nil, fmt.Errorf("it left over %d MB of messages unfinished", mostUnfinished>>20)
	}
	s.body = slices.Grow(s.body, size)[:have+size]
	if _, err := io.ReadFull(r.from, s.body[have:]); err != nil || len(s.body) < s.length {
		return nil, err
	}
	m := &rawmessage.Message{Timestamp: time.Duration(s.stamp) * time.Millisecond, Type: s.kind, Body: s.body}
	r.release(s)
	return m, nil
}

func (r *chunkReader) readHeader() (*chunkStream, error) {
	const whole, sameStream, sameAll = 0, 1, 3
	first := r.number(1)
	format, id := first>>6, first&0x3f
	switch id {
	case 0:
		id = 64 + r.number(1)
	case 1:
		id = 64 + r.number(1) + r.number(1)<<8
	}
	s := r.streams[id]
	switch {
	case r.err != nil:
		return nil, r.err
	case s == nil && format > sameStream, // librtmp begins its control messages with that, from a timestamp of 0
		s != nil && len(s.body) > 0 && format != sameAll:
		return nil, errors.New("a chunk's header does not follow from the one before")
	case s == nil && len(r.streams) == mostChunkStreams:
		return nil, fmt.Errorf("it uses over %d chunk streams", mostChunkStreams)
	case s == nil:
		s = &chunkStream{}
		r.streams[id] = s
	}
	if format != sameAll {
		s.delta = r.number(3)
		if format <= sameStream {
			s.length, s.kind = int(r.number(3)), uint8(r.number(1))
		}
		if format == whole {
			r.number(4) // the message stream, of which there is one
			s.stamp = 0
		}
		if s.extended = s.delta == 0xffffff; s.extended {
			s.delta = r.number(4)
		}
	} else if s.extended && !r.omitsStamps {
		if r.comesNext(s.delta) || r.comesNext(s.stamp) {
			r.number(4)
		} else {
			r.omitsStamps = true
		}
	}
	if len(s.body) == 0 {
		s.stamp += s.delta
	}
	return s, r.err
}

// number reads a big-endian integer of so many bytes.
func (r *chunkReader) number(size int) (n uint32) {
	for ; size > 0 && r.err == nil; size-- {
		var b byte
		b, r.err = r.from.ReadByte()
		n = n<<8 | uint32(b)
	}
	return n
}

// comesNext looks ahead a byte at a time, since the rest of a message may be shorter than a timestamp.
func (r *chunkReader) comesNext(stamp uint32) bool {
	for i, b := range binary.BigEndian.AppendUint32(nil, stamp) {
		if next, err := r.from.Peek(i + 1); err != nil || next[i] != b {
			return false
		}
	}
	return true
}

// withinPicture reports whether a message that may have one has begun, and has not ended.
func (r *chunkReader) withinPicture() bool {
	for _, s := range r.streams {
		if mayHavePicture(s.kind, s.length) && len(s.body) > 0 {
			return true
		}
	}
	return false
}

// release lets go of the message so far. s may be nil.
func (r *chunkReader) release(s *chunkStream) {
	if s != nil {
		r.unfinished -= len(s.body)
		s.body = nil
	}
}
