package ingest

import (
	"context"
	"strings"
	"testing"

	"github.com/pion/rtp"
)

func TestAPanicOverAnRTPPacketEndsOnlyItsStream(t *testing.T) {
	v := &rtpVideo{stream: &Stream{}, numbers: numbering{pass: func(*rtp.Packet, bool) { panic("injected") }}}
	v.stream.life, v.stream.end = context.WithCancelCause(t.Context())
	v.takeFrom(nil, &rtp.Packet{})
	if why := context.Cause(v.stream.life); why == nil || !strings.Contains(why.Error(), "injected") {
		t.Errorf("it ended with %v", why)
	}
}
