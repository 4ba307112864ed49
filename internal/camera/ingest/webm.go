package ingest

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"time"

	"github.com/at-wat/ebml-go"
	"github.com/at-wat/ebml-go/webm"
)

// Elements are those of RFC 9559, whose bodies ebml-go parses. Its own walk cannot begin at a cluster and give each block as that comes.
const (
	segmentElement, clusterElement, groupElement = 0x18538067, 0x1f43b675, 0xa0
	infoElement, tracksElement, timestampElement = 0x1549a966, 0x1654ae6b, 0xe7
	simpleBlockElement, blockElement             = 0xa3, 0xa1
)

var (
	webmCodecs = map[string]Codec{"V_VP8": VP8, "V_VP9": VP9, "V_AV1": AV1}
	errElement = errors.New("its WebM is malformed")
)

// clusters makes units of the first video in WebM, as its bytes come.
type clusters struct {
	assembler
	video  uint64        // its track's number
	tick   time.Duration // or 0 for a millisecond
	start  int64         // of the present cluster, in ticks
	within bool          // an element has begun, and has not ended
}

// read takes a segment, or an initialization section.
func (c *clusters) read(from io.Reader) error {
	var clusterEnds int64
	for r := (&placedReader{Reader: from}); ; {
		c.within = r.at < clusterEnds
		first, err := r.take(r.at, 1)
		if err == io.EOF && !c.within {
			return nil
		}
		c.within = true
		var id, size int64
		if err == nil {
			id, size, err = r.element(first[0])
		}
		if err == nil && id == clusterElement {
			clusterEnds = r.at + size
		}
		if err == nil {
			err = c.element(r, id, size)
		}
		if err != nil {
			return err
		}
	}
}

// element reads a header after its first byte (RFC 8794 §4). The size is -1 if it is unknown.
func (r *placedReader) element(first byte) (id, size int64, err error) {
	id, _, err = r.variableInteger(first)
	if err != nil {
		return 0, 0, err
	}
	next, err := r.take(r.at, 1)
	if err != nil {
		return 0, 0, err
	}
	size, marker, err := r.variableInteger(next[0])
	if size -= marker; size == marker-1 {
		size = -1
	}
	return id, size, err
}

// variableInteger returns one with the bit that marks its width, and that bit.
func (r *placedReader) variableInteger(first byte) (value, marker int64, err error) {
	if first == 0 {
		return 0, 0, errElement
	}
	more := bits.LeadingZeros8(first)
	rest, err := r.take(r.at, int64(more))
	return bigEndian(append([]byte{first}, rest...)), 1 << (7 * (more + 1)), err
}

func bigEndian(digits []byte) (value int64) {
	for _, b := range digits {
		value = value<<8 | int64(b)
	}
	return value
}

func (c *clusters) element(r *placedReader, id, size int64) error {
	var take func(body []byte) error
	switch id {
	case segmentElement, clusterElement, groupElement: // whose children come next
		return nil
	case infoElement:
		take = c.info
	case tracksElement:
		take = c.tracks
	case timestampElement:
		take = func(body []byte) error { c.start = bigEndian(body); return nil }
	case simpleBlockElement, blockElement:
		take = c.block
	default:
		_, err := r.take(r.at+size, 0)
		return err
	}
	if size < 0 || size > MaxUnit {
		return errElement
	}
	body, err := r.take(r.at, size)
	if err != nil {
		return err
	}
	return take(body)
}

func unmarshalEBML(body []byte, into any) error {
	return ebml.Unmarshal(bytes.NewReader(body), into, ebml.WithIgnoreUnknown(true), ebml.WithMaxLeafElementSize(uint64(len(body))))
}

func (c *clusters) info(body []byte) error {
	var says struct{ TimecodeScale uint64 }
	err := unmarshalEBML(body, &says)
	c.tick = time.Duration(says.TimecodeScale)
	return err
}

func (c *clusters) tracks(body []byte) error {
	const video = 1
	var says webm.Tracks
	c.video = 0
	if unmarshalEBML(body, &says) != nil {
		return errElement
	}
	for _, track := range says.TrackEntry {
		if codec := webmCodecs[track.CodecID]; codec != "" {
			c.video = track.TrackNumber
			c.setCodec(codec, nil)
			return nil
		} else if track.TrackType == video {
			return Unsupported(fmt.Sprintf("%q", track.CodecID))
		}
	}
	return ErrNoVideo
}

func (c *clusters) block(body []byte) error {
	b, err := ebml.UnmarshalBlock(bytes.NewReader(body), int64(len(body)))
	switch {
	case err != nil || c.video == 0:
		return errElement
	case b.TrackNumber != c.video:
		return nil
	case len(b.Data) != 1:
		return errors.New("its WebM has several pictures in one block")
	}
	at := time.Duration(c.start+int64(b.Timecode)) * cmp.Or(c.tick, time.Millisecond)
	c.begin(Unit{PTS: at, DTS: at})
	c.add(b.Data[0])
	c.mark()
	return nil
}
