package ingest

import (
	"bytes"
	"testing"
)

func TestADatagramOfMPEGTSThatBeginsAsRTPDoesIsRead(t *testing.T) {
	const first = 1472
	for rule, next := range map[string][2]int{"straight after the first": {first, 32}, "after a loss": {2 * first, 628}} {
		stream := bytes.Repeat(append([]byte{syncByte}, make([]byte, tsPacket-1)...), 20)
		copy(stream[next[0]:], "\x80\x20") // MPEG video
		s := &Stream{udp: new(udpPort)}
		if s.expect(nil, bytes.Clone(stream[:first])); !s.udp.senders.take(piece{data: stream[next[0]:][:next[1]]}) {
			t.Errorf("%s, it is withheld", rule)
		}
	}
}
