package decode

import (
	"bytes"
	"context"

	"github.com/steadycast/steadycast/internal/camera/bitstream"
	"github.com/steadycast/steadycast/internal/camera/container"
	"github.com/steadycast/steadycast/internal/camera/ingest"
)

// Explicit writes into a stream what one decoder would otherwise get wrong. Each picture of H.264 then has its orientation,
// and each header names its colours, or the decoder would keep those of the last that did.
type Explicit struct {
	orientation bitstream.Orientation
	format      *container.Format
	defaults    bitstream.Defaults
}

// Data takes each unit in turn.
func (e *Explicit) Data(u ingest.Unit) []byte {
	colour := ingest.Colourings[u.Codec]
	if colour == nil {
		return u.Data
	}
	if u.Format != e.format && u.Format != nil {
		e.format, e.defaults, e.orientation.Turns = u.Format, defaultsOf(u.Codec, u.Format), u.Format.Turns
	}
	data := colour(e.defaults, u.Data)
	if u.Codec == ingest.H264 {
		data = e.orientation.Apply(data)
	}
	return data
}

// Foresee comes before Data. If the unit's mark may come a picture late, it calls peek for the next unit. Without due, only a stream that has had marks is waited for.
func (e *Explicit) Foresee(u ingest.Unit, due bool, peek func() (ingest.Unit, error)) {
	if u.Codec != ingest.H264 || !e.orientation.Awaits(u.Data, due) {
		return
	}
	if next, err := peek(); err == nil && next.Codec == u.Codec && !next.Lost {
		e.orientation.Foresee(next.Data)
	}
}

// defaultsOf returns the container's colours, unless it has only copied those of the first header. They are then no word about a later one.
func defaultsOf(codec ingest.Codec, f *container.Format) (d bitstream.Defaults) {
	header := ingest.SetsIn(codec, f.Extra)
	left := unsaidIn(codec, header)
	if left.matrix || len(header) == 0 {
		d.Matrix = container.MatrixNumber(f.Matrix)
	}
	d.FullRange = f.FullRange && (left.levels || len(header) == 0)
	return d
}

// unsaid is what a header leaves to the decoder's memory.
type unsaid struct{ matrix, levels bool }

func unsaidIn(codec ingest.Codec, header []byte) unsaid {
	colour := ingest.Colourings[codec]
	usual := colour(bitstream.Defaults{}, header)
	takes := func(d bitstream.Defaults) bool { return !bytes.Equal(colour(d, header), usual) }
	return unsaid{takes(bitstream.Defaults{Matrix: bt709Matrix}), takes(bitstream.Defaults{FullRange: true})}
}

// lookahead lets the next unit be seen before its turn.
type lookahead[U any] struct {
	next   func(context.Context) (U, error)
	peeked bool
	unit   U
	err    error
}

func (l *lookahead[U]) peek(ctx context.Context) (U, error) {
	if !l.peeked {
		l.unit, l.err = l.next(ctx)
		l.peeked = true
	}
	return l.unit, l.err
}

func (l *lookahead[U]) read(ctx context.Context) (U, error) {
	u, err := l.peek(ctx)
	*l = lookahead[U]{next: l.next}
	return u, err
}
