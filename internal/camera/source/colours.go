package source

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"io"
	"os"

	"github.com/abema/go-mp4"

	"github.com/steadycast/steadycast/internal/camera/bitstream"
	"github.com/steadycast/steadycast/internal/camera/container"
	"github.com/steadycast/steadycast/internal/camera/ingest"
)

// FileColours returns the filters, each with a comma after it, that give a file's pictures the colours which only its container names.
func (s Source) FileColours() string {
	if s.File() == nil {
		return ""
	}
	file, err := os.Open(s.Name)
	if err != nil {
		return "" // ffmpeg will say why
	}
	defer file.Close()
	const telling, tracksWithin = 16, 256 << 10
	head, _ := io.ReadAll(io.LimitReader(file, tracksWithin))
	if container.IsMP4(head) {
		return recolouring(colouredInMP4(file))
	}
	if len(head) < telling {
		return ""
	}
	d := container.NewDemuxer(head)
	if d == nil {
		return ""
	}
	d.Emit = func(container.Packet) {}
	_ = d.Write(head) // it has no Format if that fails
	return recolouring(cmp.Or(d.Format, new(container.Format)))
}

// recolouring adds to the format's own. ffmpeg's decoder of H.265 forgets the container's matrix, even if the header names none.
func recolouring(f *container.Format) string {
	if ingest.Codec(f.Codec) != ingest.H265 || f.Matrix == "" {
		return f.Recolouring()
	}
	header := ingest.SetsIn(ingest.H265, f.Extra)
	if bytes.Equal(bitstream.Defaults{Matrix: container.MatrixNumber(f.Matrix)}.ApplyToH265(header), bitstream.Defaults{}.ApplyToH265(header)) {
		return ""
	}
	return "setparams=colorspace=" + f.Matrix + ","
}

// colouredInMP4 returns the format of a track of JPEGs or H.265 that names its matrix, or an empty one.
func colouredInMP4(file io.ReadSeeker) *container.Format {
	const longest, firstEntry = 64 << 10, 20
	path := mp4.BoxPath{mp4.BoxTypeMoov(), mp4.BoxTypeTrak(), mp4.BoxTypeMdia(), mp4.BoxTypeMinf(), mp4.BoxTypeStbl(), mp4.BoxTypeStsd()}
	boxes, _ := mp4.ExtractBox(file, nil, path)
	for _, box := range boxes {
		box.SeekToStart(file)
		entries, _ := io.ReadAll(io.LimitReader(file, int64(min(box.Size, longest))))
		_, colour, _ := bytes.Cut(entries, []byte("colrncl")) // QuickTime's nclc or ISO's nclx: primaries, transfer and matrix
		if len(colour) < 7 || len(entries) < firstEntry+4 {
			continue
		}
		look := container.Look{Matrix: container.MatrixOf(int(binary.BigEndian.Uint16(colour[5:])))}
		switch string(entries[firstEntry:][:4]) {
		case "jpeg", "mjpa", "mp4v": // the last may be MPEG-4 too, whose decoder would take the same matrix
			return &container.Format{Codec: "mjpeg", Look: look}
		case "hvc1", "hev1":
			_, header, _ := bytes.Cut(entries, []byte("hvcC"))
			return &container.Format{Codec: string(ingest.H265), Extra: header, Look: look}
		}
	}
	return new(container.Format)
}
