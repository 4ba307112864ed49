package ingest

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/abema/go-mp4"

	"github.com/steadycast/steadycast/internal/camera/container"
	"github.com/steadycast/steadycast/internal/camera/hls"
)

// Sections are those of ISO/IEC 14496-12, whose boxes go-mp4 parses. mediacommon's reader needs a whole segment
// before it gives a picture, leaves out the defaults in trex, and fails for any sound that it cannot describe.

const (
	boxHeader = 8
	// A fragment's or a movie's description may have so many bytes, and a run so many samples.
	longestDescription, mostSamples = 4 << 20, 1 << 16
)

// sampleEntries have each codec, and the box with its parameter sets.
var sampleEntries = map[string]struct {
	codec  Codec
	record string
}{
	"avc1": {H264, "avcC"}, "avc3": {H264, "avcC"}, "hvc1": {H265, "hvcC"}, "hev1": {H265, "hvcC"},
	"av01": {AV1, ""}, "vp09": {VP9, ""}, "vp08": {VP8, ""}, "mp4v": {MPEG4, ""},
}

var errBox = errors.New("its MP4 is malformed")

// fragments makes units of the first video in fragmented MP4, as its bytes come.
type fragments struct {
	flvVideo // whose records and samples are those of MP4
	defaults mp4.Trex
	scale    int64 // ticks a second
	look     container.Look
	next     int64 // the next sample's, if its fragment does not say
	pending  []sample
	// first and following are the sequence numbers of the segment's first fragment, and of the one after its last.
	first, following uint32
	protection       protection
	key              *hls.SampleKey
	// An endless stream is no playlist's, so its fragments may count from where its writer began.
	endless bool
	origin  int64
}

// sample is one that a fragment has described.
type sample struct {
	at, size   int64
	pts, dts   time.Duration
	encryption encryption
}

// placedReader counts the bytes that it has given.
type placedReader struct {
	io.Reader
	at int64
}

func (r *placedReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	r.at += int64(n)
	return n, err
}

// take returns the bytes between two places, the first of which it has not passed.
func (r *placedReader) take(from, size int64) ([]byte, error) {
	if from < r.at {
		return nil, errBox
	}
	data := make([]byte, size)
	_, err := io.CopyN(io.Discard, r, from-r.at)
	if err == nil {
		_, err = io.ReadFull(r, data)
	}
	return data, err
}

// read takes a segment, or an initialization section.
func (f *fragments) read(from io.Reader) error {
	f.pending, f.following = nil, 0
	for r := (&placedReader{Reader: from}); ; {
		start := r.at
		kind, end, err := r.box()
		if err == io.EOF && len(f.pending) == 0 {
			return nil
		}
		if err == nil {
			err = f.box(r, kind, start, end)
		}
		if err != nil {
			return err
		}
	}
}

// box reads a header (§4.2), and returns where its box ends.
func (r *placedReader) box() (kind string, end int64, err error) {
	start := r.at
	header, err := r.take(start, boxHeader)
	size := int64(binary.BigEndian.Uint32(header))
	if err == nil && size == 1 {
		err = binary.Read(r, binary.BigEndian, &size)
	}
	if size == 0 { // it goes on to the end
		return string(header[4:]), math.MaxInt64, err
	}
	if err == nil && start+size < r.at {
		err = errBox
	}
	return string(header[4:]), start + size, err
}

func (f *fragments) box(r *placedReader, kind string, start, end int64) (err error) {
	switch kind {
	case "mdat":
		if f.scale == 0 {
			return errBox
		}
		err = f.samples(r, end)
	case "moov", "moof":
		if end-start > longestDescription || len(f.pending) > 0 {
			return errBox
		}
		var body []byte
		if body, err = r.take(r.at, end-r.at); err != nil {
			return err
		} else if kind == "moov" {
			return f.movie(body)
		}
		return f.fragment(body, start)
	}
	if err == nil && end != math.MaxInt64 {
		_, err = r.take(end, 0)
	} else if err == nil {
		_, err = io.Copy(io.Discard, r)
	}
	return err
}

// samples reads those that are pending and end by some place.
func (f *fragments) samples(r *placedReader, end int64) error {
	for ; len(f.pending) > 0 && f.pending[0].at+f.pending[0].size <= end; f.pending = f.pending[1:] {
		s := f.pending[0]
		if s.size > MaxUnit {
			return fmt.Errorf("a picture has over %d MB", MaxUnit>>20)
		}
		data, err := r.take(s.at, s.size)
		if err != nil {
			return err
		}
		f.begin(Unit{PTS: s.pts, DTS: s.dts})
		switch {
		case !f.protection.decrypt(data, s.encryption, f.key):
			f.omit(encrypted)
		case f.codec == H264 || f.codec == H265:
			f.addNALUnits(data)
		default:
			f.add(data)
		}
		f.mark()
	}
	return nil
}

// boxesIn returns the bodies of the boxes at the end of a path.
func boxesIn(data []byte, path ...string) (bodies [][]byte) {
	if len(path) == 0 {
		return [][]byte{data}
	}
	for r := (&placedReader{Reader: bytes.NewReader(data)}); ; {
		kind, end, err := r.box()
		if err != nil || end > int64(len(data)) {
			return bodies
		}
		if kind == path[0] {
			bodies = append(bodies, boxesIn(data[r.at:end], path[1:]...)...)
		}
		r.Reader, r.at = bytes.NewReader(data[end:]), end
	}
}

// parseIn fills in the first box at the end of a path, and reports whether it has.
func parseIn(data []byte, box mp4.IBox, path ...string) bool {
	bodies := boxesIn(data, path...)
	if len(bodies) == 0 {
		return false
	}
	_, err := mp4.Unmarshal(bytes.NewReader(bodies[0]), uint64(len(bodies[0])), box, mp4.Context{})
	return err == nil
}

// movie takes the body of moov.
func (f *fragments) movie(body []byte) error {
	f.scale = 0
	for _, track := range boxesIn(body, "trak") {
		var handler mp4.Hdlr
		if !parseIn(track, &handler, "mdia", "hdlr") || string(handler.HandlerType[:]) != "vide" {
			continue
		}
		var header mp4.Tkhd
		var media mp4.Mdhd
		if !parseIn(track, &header, "tkhd") || !parseIn(track, &media, "mdia", "mdhd") {
			return errBox
		}
		for _, extension := range boxesIn(body, "mvex", "trex") {
			if parseIn(extension, &f.defaults) && f.defaults.TrackID == header.TrackID {
				f.scale, f.look = int64(media.Timescale), lookOf(track, header)
				return f.describe(bytes.Join(boxesIn(track, "mdia", "minf", "stbl", "stsd"), nil))
			}
		}
		return errors.New("its MP4 is not fragmented")
	}
	return ErrNoVideo
}

// describe takes the body of stsd (§8.5.2).
func (f *fragments) describe(body []byte) error {
	const beforeEntries, visualFields = 8, 78
	if len(body) < beforeEntries+boxHeader+visualFields {
		return errBox
	}
	name, inner := string(body[beforeEntries+4:][:4]), body[beforeEntries+boxHeader+visualFields:]
	f.protection = protection{}
	if name == "encv" {
		name, f.protection = protectionOf(inner)
	}
	entry, known := sampleEntries[name]
	if !known {
		f.scale = 0
		return Unsupported(fmt.Sprintf("%q", name))
	}
	if entry.codec == MPEG4 {
		return f.describeMPEG(inner)
	}
	f.setCodec(entry.codec, nil)
	if records := boxesIn(inner, entry.record); len(records) > 0 && len(records[0]) > 0 {
		return f.configure(records[0])
	}
	return nil
}

// objectTypes are the codecs that an entry of mp4v may have (ISO/IEC 14496-1 §7.2.6.6.2).
var objectTypes = map[byte]Codec{0x20: MPEG4, 0x60: MPEG2, 0x61: MPEG2, 0x62: MPEG2, 0x63: MPEG2, 0x64: MPEG2, 0x65: MPEG2, 0x6a: MPEG2, 0x6c: MJPEG}

// describeMPEG takes the boxes in an entry of mp4v.
func (f *fragments) describeMPEG(inner []byte) error {
	var stream mp4.Esds
	var codec Codec
	var sets []byte
	parseIn(inner, &stream, "esds")
	for _, d := range stream.Descriptors {
		if d.DecoderConfigDescriptor != nil {
			codec = objectTypes[d.DecoderConfigDescriptor.ObjectTypeIndication]
		} else if d.Tag == mp4.DecSpecificInfoTag {
			sets = d.Data
		}
	}
	if codec == "" {
		f.scale = 0
		return Unsupported(`"mp4v"`)
	}
	f.setCodec(codec, sets)
	return nil
}

// fragment takes the body of a moof that begins at some place.
func (f *fragments) fragment(body []byte, start int64) error {
	if f.scale == 0 {
		return errors.New("its MP4 has no description of its video")
	}
	if order := new(mp4.Mfhd); parseIn(body, order, "mfhd") {
		if f.following == 0 {
			f.first = order.SequenceNumber
		}
		f.following = order.SequenceNumber + 1
	}
	for n, track := range boxesIn(body, "traf") {
		var header mp4.Tfhd
		if !parseIn(track, &header, "tfhd") {
			return errBox
		}
		if header.TrackID != f.defaults.TrackID {
			continue
		}
		switch absolute, relative := header.CheckFlag(mp4.TfhdBaseDataOffsetPresent), n == 0 || header.CheckFlag(mp4.TfhdDefaultBaseIsMoof); {
		case absolute && f.endless:
			start = f.origin + int64(header.BaseDataOffset)
		case absolute || !relative:
			return errors.New("its MP4 does not count from the start of each fragment, as RFC 8216 §3.3 requires")
		}
		if decoded := new(mp4.Tfdt); parseIn(track, decoded, "tfdt") {
			f.next = int64(decoded.GetBaseMediaDecodeTime())
		}
		before := len(f.pending)
		if err := f.runs(track, &header, start); err != nil {
			return err
		}
		if err := f.protection.describe(f.pending[before:], track, &header); err != nil {
			return err
		}
	}
	return nil
}

// runs takes the body of traf (§8.8.8).
func (f *fragments) runs(track []byte, header *mp4.Tfhd, start int64) error {
	const hasOffset, hasDurations, hasSizes = 0x1, 0x100, 0x200
	at := start
	for _, body := range boxesIn(track, "trun") {
		var run mp4.Trun
		if len(body) < 8 || int64(len(f.pending))+int64(binary.BigEndian.Uint32(body[4:])) > mostSamples || !parseIn(body, &run) {
			return errBox
		}
		if run.CheckFlag(hasOffset) {
			at = start + int64(run.DataOffset)
		}
		for n, e := range run.Entries {
			if !run.CheckFlag(hasDurations) {
				e.SampleDuration = cmp.Or(header.DefaultSampleDuration, f.defaults.DefaultSampleDuration)
			}
			if !run.CheckFlag(hasSizes) {
				e.SampleSize = cmp.Or(header.DefaultSampleSize, f.defaults.DefaultSampleSize)
			}
			shown := f.next + int64(int32(run.GetSampleCompositionTimeOffset(n)))
			f.pending = append(f.pending, sample{at: at, size: int64(e.SampleSize), pts: f.time(shown), dts: f.time(f.next)})
			at, f.next = at+int64(e.SampleSize), f.next+int64(e.SampleDuration)
		}
	}
	return nil
}

func (f *fragments) time(ticks int64) time.Duration {
	return time.Duration(ticks/f.scale)*time.Second + time.Duration(ticks%f.scale)*time.Second/time.Duration(f.scale)
}
