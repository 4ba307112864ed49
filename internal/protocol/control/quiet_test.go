package control

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/wire"
)

func TestOnlyAPingIsCutFromBehindAReport(t *testing.T) {
	var arrivals wire.Recorder
	arrivals.Record(1, 1e9)
	sent := Ping{Sent: 1, Epoch: 2, Quiet: 200 * time.Millisecond}
	report, ping := arrivals.Append(nil, 1), sent.Append(nil)

	first, second, ok := CutPing(slices.Concat(report, ping))
	_, body, _ := Parse(second)
	if got, _ := ParsePing(body); !ok || !bytes.Equal(first, report) || got != sent {
		t.Errorf("it was cut into %x and %+v", first, got)
	}
	for name, datagram := range map[string][]byte{
		"a report": report, "a Ping": ping, "half a report": report[:len(report)-4], "nothing": nil,
		"a report and a Pong": Pong{}.Append(slices.Clone(report)), "a report and a header's half": slices.Concat(report, ping[:6]),
	} {
		if _, _, ok := CutPing(datagram); ok {
			t.Errorf("%s was cut", name)
		}
	}
}
