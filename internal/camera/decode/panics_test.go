package decode

import (
	"context"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/camera/tap"
)

func TestAPanicWhileADecoderIsFedEndsOnlyThatDecoder(t *testing.T) {
	first := ingest.Unit{Codec: ingest.VP8, Key: true, Data: make([]byte, 16)}
	in := Input{Feed: source.Feed{Link: new(tap.Tap), Codec: first.Codec, First: first}}
	in = in.fedBy(func(context.Context) (ingest.Unit, error) { panic("planted") }, AssumedRate)
	if _, err := in.Start(t.Context(), source.ConnectPatience); err == nil || !strings.Contains(err.Error(), "planted") {
		t.Errorf("it ends with %v", err)
	}
}
