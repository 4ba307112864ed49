package camera

import (
	"context"

	"github.com/steadycast/steadycast/internal/camera/source"
)

// decodersOf returns those of a source whose connection outlasts each.
func decodersOf(ctx context.Context, s source.Source, o source.Options) *decoders {
	return &decoders{line: source.NewLine(ctx, s, o)}
}

// open returns a decoder whose connection ends with it.
func open(ctx context.Context, s source.Source) (*decoder, error) {
	ctx, hangUp := context.WithCancel(ctx)
	d, err := decodersOf(ctx, s, source.Options{}).open(ctx)
	if err != nil {
		hangUp()
		return nil, err
	}
	context.AfterFunc(d.Life, hangUp)
	return d, nil
}
