package transport

import (
	"testing"

	"github.com/pion/dtls/v3/pkg/protocol"
	"github.com/pion/dtls/v3/pkg/protocol/recordlayer"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

func TestWhatASessionCanMakeDTLSHoldIsBounded(t *testing.T) {
	record := func(kind protocol.ContentType, size uint16) []byte {
		header := recordlayer.Header{ContentType: kind, Version: protocol.Version1_2, ContentLen: size}
		return append(testkit.Must(header.Marshal()), make([]byte, size)...)
	}
	goodbye := record(protocol.ContentTypeAlert, 26)
	flight := append(record(protocol.ContentTypeAlert, 2), record(protocol.ContentTypeHandshake, 1200)...)
	p, fed := newPipe(nil), 0
	for range 10_000 {
		if p.feed(flight) {
			fed += len(<-p.in)
		}
	}
	if fed < 200<<10 || fed > 300<<10 || !p.feed(goodbye) {
		t.Errorf("it was fed %d bytes, and then %d goodbyes", fed, len(p.in))
	}
}
