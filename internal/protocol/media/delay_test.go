package media

import (
	"math"
	"strings"
	"testing"
	"time"
)

func TestTheLargestPartOfASourcesDelayIsBlamed(t *testing.T) {
	const little, much = 10 * time.Millisecond, time.Second
	for remedy, delay := range map[string]SourceDelay{
		"bitrate":        {Backlog: much, Latency: little},
		"frame-threads":  {Reordering: much, Latency: little},
		"nearer":         {RoundTrip: much, Latency: little},
		"?latency=":      {Latency: much, Backlog: little},
		"B-frames":       {Reordering: much, Latency: little},
		"--source-clock": {Reported: much, Latency: little},
		"--source-delay": {Declared: much, Latency: little},
		"frame rate":     {Decoding: much, Latency: little},
	} {
		if cause, got := delay.Explain(); !strings.Contains(got, remedy) || !strings.Contains(cause, "1s") || delay.Total() != much+little {
			t.Errorf("%+v adds up to %v: %s; %s", delay, delay.Total(), cause, got)
		}
	}
}

func TestAWaitInTheDecoderIsNotPutDownToTheSourceAlone(t *testing.T) {
	cause, remedy := SourceDelay{Reordering: time.Second, Waited: true}.Explain()
	if !strings.Contains(cause, "B-frames or for want of CPU") || !strings.Contains(remedy, "-bf 0") || !strings.Contains(remedy, "faster core") {
		t.Errorf("%s; %s", cause, remedy)
	}
}

func TestADelayThatCouldOverflowIsImplausible(t *testing.T) {
	for _, delay := range []SourceDelay{{Backlog: -1}, {Declared: math.MaxInt64}} {
		if delay.Plausible() {
			t.Errorf("%+v passed", delay)
		}
	}
}
