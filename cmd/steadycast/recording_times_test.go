package main

import (
	"bytes"
	"image"
	"image/png"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/archive"
)

func secondsOn(seconds float64) archive.Time {
	return archive.Time{Time: time.Date(2027, 1, 8, 10, 40, 0, 0, time.UTC).Add(time.Duration(seconds * float64(time.Second)))}
}

func TestAListCallsItsTimesEstimatesAndTellsOfSilences(t *testing.T) {
	between := func(from, to float64) archive.Period { return archive.Period{From: secondsOn(from), To: secondsOn(to)} }
	l := archive.Listing{Spans: []archive.Span{
		{Period: between(0, 30), Estimated: true, LateMS: 6000, FilmedBy: secondsOn(36)}, {Period: between(40, 50), Estimated: true}, {Period: between(50, 60)},
	}}
	for _, s := range []archive.Period{between(4, 10), between(20, 22), between(22.5, 25), between(25, 27), between(27, 29)} {
		l.Silences = append(l.Silences, archive.Silence{Period: s})
	}
	var table strings.Builder
	printListing(&table, l)
	rows := strings.Split(strings.TrimSpace(table.String()), "\n")
	for i, want := range []string{
		"each frame was filmed no later than 6s after its time, and all by 2027-01-08T10:40:36.000Z", "no frame reached the agent",
		"with 4 silences between; the longest is 2.5s from 2027-01-08T10:40:22.500Z", "times are estimates, and its recorder stored no arrivals", "take",
	} {
		if len(rows) != 5 || !strings.HasSuffix(rows[i], want) {
			t.Fatalf("row %d does not end with %q:\n%s", i, want, &table)
		}
	}
}

func TestAStillCarriesTheTimeByWhichItWasFilmed(t *testing.T) {
	var plain bytes.Buffer
	png.Encode(&plain, image.NewGray(image.Rect(0, 0, 4, 4)))
	label := archive.Label{Basis: "arrival", Frame: secondsOn(1)}
	if !bytes.Equal(withTimes(plain.Bytes(), label), plain.Bytes()) {
		t.Error("one with no arrival has another checksum")
	}
	label.FrameFilmedBy = secondsOn(7)
	marked := withTimes(plain.Bytes(), label)
	_, err := png.Decode(bytes.NewReader(marked))
	if err != nil || !bytes.Contains(marked, []byte("About 2027-01-08T10:40:01.000Z; filmed no later than 2027-01-08T10:40:07.000Z")) {
		t.Errorf("it is %q: %v", marked, err)
	}
	position := readingAt([]archive.Reading{{Measured: secondsOn(0.5), BeforeArrivalMs: 20}}, label)
	if position[0].BeforeArrivalMs != 6500 {
		t.Errorf("its position is %+v", position)
	}
}
