package media

import (
	"fmt"
	"math"
	"regexp"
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

func TestEachPartThatMustBeMendedForALivePictureIsNamed(t *testing.T) {
	const ms = time.Millisecond
	for want, delay := range map[string]SourceDelay{
		"[core --source-delay]":     {Backlog: 80 * ms, Overloaded: true, Declared: time.Second},
		"[core]":                    {Backlog: 300 * ms, Overloaded: true, Latency: 320 * ms},
		"[--source-delay ?latency]": {Declared: time.Second, Latency: 500 * ms, RoundTrip: 20 * ms},
		"[?latency nearer]":         {Latency: 300 * ms, RoundTrip: 250 * ms, Declared: 200 * ms},
	} {
		_, remedy := delay.Explain()
		if got := fmt.Sprint(regexp.MustCompile(`core|--source-delay|\?latency|nearer`).FindAllString(remedy, -1)); got != want {
			t.Errorf("%+v: %s", delay, remedy)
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
