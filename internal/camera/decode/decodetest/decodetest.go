// Package decodetest opens decoders for tests.
package decodetest

import (
	"context"

	"github.com/steadycast/steadycast/internal/camera/decode"
	"github.com/steadycast/steadycast/internal/camera/source"
)

// DecodersOf returns those of a source whose connection outlasts each.
func DecodersOf(ctx context.Context, s source.Source, o source.Options) *decode.Decoders {
	return &decode.Decoders{Line: source.NewLine(ctx, s, o)}
}

// Open returns a decoder whose connection ends with it.
func Open(ctx context.Context, s source.Source) (*decode.Decoder, error) {
	ctx, hangUp := context.WithCancel(ctx)
	d, err := DecodersOf(ctx, s, source.Options{}).Open(ctx)
	if err != nil {
		hangUp()
		return nil, err
	}
	context.AfterFunc(d.Life, hangUp)
	return d, nil
}
