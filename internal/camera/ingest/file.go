package ingest

import (
	"cmp"
	"context"
	"io"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/camera/container"
	"github.com/steadycast/steadycast/internal/camera/remux"
)

// FileUnit is a unit of a finished file. All have the first one's Format.
type FileUnit struct {
	Unit
	// Hidden says that an edit list leaves its picture out, though others may be built on it.
	Hidden   bool
	Duration time.Duration
}

// SetsIn returns a Format's Extra as a keyframe would begin with it.
func SetsIn(codec Codec, extra []byte) []byte {
	if codec != H264 && codec != H265 || len(extra) == 0 {
		return extra
	}
	v := flvVideo{assembler: assembler{track: track{codec: codec}}}
	_ = v.configure(extra) // it then has no sets
	return slices.Concat(v.sets...)
}

// ReadFile gives emit each unit of a finished file, however long that takes over it. It returns nil at the file's end.
func ReadFile(ctx context.Context, file remux.Source, emit func(FileUnit)) error {
	var p remux.Packet
	var format *container.Format
	var v packetVideo
	v.emit = func(u Unit) {
		u.Format = format
		emit(FileUnit{u, p.Hidden, p.Duration})
	}
	err := file.Read(ctx, func(next remux.Packet) {
		p = next
		if format == nil {
			format = p.Format
			v.describe(format)
		}
		if len(p.Header) > 0 {
			v.failed = v.configure(p.Header)
		}
		v.take(format, container.Packet{Data: p.Data, PTS: p.Placed, DTS: p.DTS, Key: p.Key}, false)
	})
	if err == io.EOF {
		err = nil
	}
	return cmp.Or(err, v.failed)
}
