package container

import (
	"errors"
	"slices"
)

// ErrOther says that a container's video is of a kind that is not read here. It comes before any packet does.
var ErrOther = errors.New("its container has no video of a known kind")

// Demuxer finds the first video in one writer's stream, however its bytes are cut up.
type Demuxer struct {
	// Format is set before the first packet is given.
	Format *Format
	// Emit is given each packet, whose Data is its to keep.
	Emit func(Packet)

	chain  *chain
	take   func(d *Demuxer, element []byte) error
	eager  bool // an element may be judged by fewer bytes than usual, since that changes nothing in the chain
	rest   []byte
	length int64 // of the element that rest begins with, once that is known
	begun  bool
	astray bool
	lost   bool
}

// NewDemuxer takes a stream's first sixteen bytes or more, and does not keep them. It returns nil for any other container.
func NewDemuxer(start []byte) *Demuxer {
	d := &Demuxer{chain: chainOf(start), eager: true}
	switch {
	case begins(start, ebmlHeader):
		d.take = new(matroska).take
	case isAVI(start):
		d.take = new(avi).take
	case begins(start, "DKIF"):
		d.take = new(ivf).take
	case begins(start, "YUV4MPEG"):
		d.take = new(y4mVideo).take
	case begins(start, "nut/multi"):
		n := new(nutVideo)
		d.chain.element, d.take, d.eager = n.element, n.take, false
	default:
		return nil
	}
	return d
}

// Write takes the next bytes.
func (d *Demuxer) Write(data []byte) error {
	d.rest = append(d.rest, data...)
	return d.elements(d.eager)
}

// End takes the last elements, which may be too short to have been judged.
func (d *Demuxer) End() error { return d.elements(true) }

// Interrupt says that the link has lost some bytes here.
func (d *Demuxer) Interrupt() { d.rest, d.length, d.astray, d.lost = nil, 0, true, true }

func (d *Demuxer) elements(eager bool) error {
	for len(d.rest) > 0 && (!d.astray || d.search()) {
		if d.length == 0 && !d.judge(eager) {
			return nil
		}
		if d.astray {
			continue
		}
		if lacking := int(d.length) - len(d.rest); lacking > 0 {
			d.rest = slices.Grow(d.rest, lacking)
			return nil
		}
		element := d.rest[:d.length:d.length]
		d.rest, d.length = d.rest[d.length:], 0
		if err := d.take(d, element); err != nil {
			return err
		}
		d.begun = true
	}
	return nil
}

// judge finds the next element's length, or that there is none. It reports whether it had bytes enough.
func (d *Demuxer) judge(eager bool) bool {
	if len(d.rest) < judged {
		if !eager {
			return false
		}
		length, found := d.chain.element(slices.Concat(d.rest, make([]byte, judged)), !d.begun)
		if found >= plausible && length <= int64(len(d.rest)) {
			d.length = length
		}
		return d.length > 0
	}
	switch length, found := d.chain.element(d.rest, !d.begun); {
	case found == unfinished && len(d.rest) < longestHeader:
		return false
	case found >= plausible && length <= longestPacket:
		d.length = length
	default:
		d.rest, d.astray, d.lost = d.rest[1:], true, true
	}
	return true
}

// search reports whether the container has been found again.
func (d *Demuxer) search() bool {
	at := d.chain.mark(d.rest)
	d.astray = at < 0
	if d.astray {
		at = max(0, len(d.rest)-longestMark)
	}
	d.rest = d.rest[at:]
	return !d.astray
}

// begin takes the video's format, or returns ErrOther.
func (d *Demuxer) begin(f Format) error {
	if f.Codec == "" {
		return ErrOther
	}
	d.Format = &f
	return nil
}

// packet takes one of the video's. A container that has named no video by then has none that is known.
func (d *Demuxer) packet(p Packet) error {
	if d.Format == nil {
		return ErrOther
	}
	if len(p.Data) > 0 {
		p.Lost, d.lost = d.lost, false
		d.Emit(p)
	}
	return nil
}
