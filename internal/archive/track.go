package archive

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/abema/go-mp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4/seekablebuffer"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
)

// Track is what a file's header says of its video.
//
// The library writes a header only for parameters that it can parse to their end, and it refuses many valid ones.
// For those it is given a stand-in of the same size, whose sample entry is then replaced.
type Track struct {
	codec codecs.Codec
	entry []byte // if codec is a stand-in
	// colours are VP9's primaries, transfer and matrix. The library writes zeros, which say RGB (ISO/IEC 23091-2),
	// and Chromium refuses that of subsampled pictures. A clip has those of its pieces, so that its checksum never changes.
	colours [3]byte
}

// NewTrack returns false if the library makes no header of a codec's parameters.
func NewTrack(codec codecs.Codec) (Track, bool) {
	const unspecified = 2
	t := Track{codec: codec, colours: [3]byte{unspecified, unspecified, unspecified}}
	_, err := t.header()
	return t, err == nil
}

// sizeInEntry is where a visual sample entry has its width and height (ISO/IEC 14496-12 §12.1.3).
const sizeInEntry = mp4.SmallHeaderSize + 24

// NewRawTrack takes the type of a sample entry, and the type and content of the box that configures its decoder, if it has one.
func NewRawTrack(kind string, width, height int, configKind string, config []byte) Track {
	const dpi, colour = 72 << 16, 0x18
	entry := &mp4.VisualSampleEntry{
		SampleEntry: mp4.SampleEntry{AnyTypeBox: mp4.AnyTypeBox{Type: mp4.BoxTypeAvc1()}, DataReferenceIndex: 1}, // all have these fields
		Width:       uint16(width), Height: uint16(height), Horizresolution: dpi, Vertresolution: dpi, FrameCount: 1, Depth: colour, PreDefined3: -1,
	}
	var fields bytes.Buffer
	_, _ = mp4.Marshal(&fields, entry, mp4.Context{}) // only its writer can fail
	if configKind != "" {
		fields.Write(box(mp4.StrToBoxType(configKind), config))
	}
	return trackOf(box(mp4.StrToBoxType(kind), fields.Bytes()))
}

func trackOf(entry []byte) Track {
	width, height := binary.BigEndian.Uint16(entry[sizeInEntry:]), binary.BigEndian.Uint16(entry[sizeInEntry+2:])
	return Track{codec: &codecs.MJPEG{Width: max(1, int(width)), Height: max(1, int(height))}, entry: entry}
}

var (
	toEntries = mp4.BoxPath{mp4.BoxTypeMoov(), mp4.BoxTypeTrak(), mp4.BoxTypeMdia(), mp4.BoxTypeMinf(), mp4.BoxTypeStbl(), mp4.BoxTypeStsd()}
	toOffsets = append(slices.Clone(toEntries[:len(toEntries)-1]), mp4.BoxTypeStco())

	errNoTrack = errors.New("the file does not have one track of video")
)

// listAt returns where the entries are, in the one box of a path that has a version, a count and a list.
func listAt(file []byte, path mp4.BoxPath) (from, to int, err error) {
	boxes, err := mp4.ExtractBox(bytes.NewReader(file), nil, path)
	if err != nil || len(boxes) != 1 || boxes[0].Size < boxes[0].HeaderSize+8 || boxes[0].Size > uint64(len(file))-boxes[0].Offset {
		return 0, 0, errors.Join(errNoTrack, err)
	}
	return int(boxes[0].Offset + boxes[0].HeaderSize + 8), int(boxes[0].Offset + boxes[0].Size), nil
}

func readTrack(file []byte) (Track, error) {
	if header := new(fmp4.Init); header.Unmarshal(bytes.NewReader(file)) == nil && len(header.Tracks) == 1 {
		if t, ok := NewTrack(header.Tracks[0].Codec); ok {
			copy(t.colours[:], vp9Colours(file))
			return t, nil
		}
	}
	from, to, err := listAt(file, toEntries)
	if err != nil || to-from < sizeInEntry+4 {
		return Track{}, errNoTrack
	}
	return trackOf(file[from:to]), nil
}

// header returns that of a piece.
func (t Track) header() ([]byte, error) {
	var header seekablebuffer.Buffer
	if err := (fmp4.Init{Tracks: []*fmp4.InitTrack{{ID: 1, TimeScale: timescale, Codec: t.codec}}}).Marshal(&header); err != nil {
		return nil, err
	}
	return t.withEntry(header.Bytes())
}

// withEntry replaces the stand-in in a header, and mends the sizes and offsets that this changes.
func (t Track) withEntry(header []byte) ([]byte, error) {
	if t.entry == nil {
		copy(vp9Colours(header), t.colours[:])
		return header, nil
	}
	var paths []mp4.BoxPath
	for depth := range toEntries {
		paths = append(paths, toEntries[:depth+1])
	}
	parents, err := mp4.ExtractBoxes(bytes.NewReader(header), nil, paths)
	from, to, noEntry := listAt(header, toEntries)
	offset, end, noOffsets := listAt(header, toOffsets)
	if err := errors.Join(err, noEntry, noOffsets); err != nil {
		return nil, err
	}
	grow := func(field []byte) {
		binary.BigEndian.PutUint32(field, binary.BigEndian.Uint32(field)+uint32(len(t.entry)-(to-from)))
	}
	for _, parent := range parents {
		grow(header[parent.Offset:])
	}
	for ; offset < end; offset += 4 {
		grow(header[offset:])
	}
	return slices.Concat(header[:from], t.entry, header[to:]), nil
}

// vp9Colours returns that part of a file, if it is of VP9.
func vp9Colours(file []byte) []byte {
	const from, to = 7, 10
	boxes, _ := mp4.ExtractBox(bytes.NewReader(file), nil, append(slices.Clone(toEntries), mp4.BoxTypeVp09(), mp4.BoxTypeVpcC())) // the library has read or written it
	if len(boxes) != 1 || boxes[0].Offset+boxes[0].HeaderSize+to > uint64(len(file)) {
		return nil
	}
	return file[boxes[0].Offset+boxes[0].HeaderSize:][from:to]
}
