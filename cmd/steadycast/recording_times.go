package main

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/archive"
)

// What the recording commands say of times: which are estimates, and by when their frames must have been filmed.

const noArrivals = "its recorder stored no arrivals"

// boundOf returns the end of a span's row.
func boundOf(s archive.Span) string {
	switch {
	case !s.Estimated:
		return ""
	case s.FilmedBy.IsZero():
		return "; times are estimates, and " + noArrivals
	}
	return fmt.Sprintf("; times are estimates: each frame was filmed no later than %v after its time, and all by %s", time.Duration(s.LateMS)*time.Millisecond, s.FilmedBy)
}

func clipBound(l archive.Label) string {
	return bound(l, "Those times are estimates", "its last frame", l.FilmedBy)
}

func frameBound(l archive.Label) string {
	return bound(l, "That time is an estimate", "it", l.FrameFilmedBy)
}

func bound(l archive.Label, estimate, frame string, by archive.Time) string {
	switch {
	case !archive.Estimated(l.Basis):
		return ""
	case by.IsZero():
		return fmt.Sprintf(" %s, and the recorder or the relay is too old to say when %s arrived.", estimate, frame)
	}
	return fmt.Sprintf(" %s: %s was filmed no later than %s, when it reached the agent.", estimate, frame, by)
}

// runsOf puts silences together where many follow one another closely, as those between a playlist's segments do.
func runsOf(silences []archive.Silence) (runs [][]archive.Silence) {
	const many, closely = 4, time.Second
	for len(silences) > 0 {
		n := 1
		for n < len(silences) && silences[n].Take == silences[0].Take && silences[n].From.Sub(silences[n-1].To.Time) < closely {
			n++
		}
		if n < many {
			n = 1
		}
		runs, silences = append(runs, silences[:n]), silences[n:]
	}
	return runs
}

func describeSilences(run []archive.Silence) string {
	text := "no frame reached the agent"
	if len(run) > 1 {
		longest := slices.MaxFunc(run, func(a, b archive.Silence) int { return cmp.Compare(a.Length(), b.Length()) })
		text = fmt.Sprintf("frames reached the agent in bursts, with %d silences between; the longest is %v from %s", len(run), longest.Length(), longest.From)
	}
	if run[0].Take != "" {
		text = "in take " + run[0].Take + ": " + text
	}
	return text
}

// withTimes gives a PNG a text chunk that says when its frame was filmed (ISO/IEC 15948 §11.3.4.3). One with no arrival is left as it is, and so keeps its checksum.
func withTimes(png []byte, l archive.Label) []byte {
	const afterHeader = 33
	if l.FrameFilmedBy.IsZero() || len(png) < afterHeader {
		return png
	}
	text := fmt.Sprintf("Captured %s", l.Frame)
	if archive.Estimated(l.Basis) {
		text = fmt.Sprintf("About %s; filmed no later than %s", l.Frame, l.FrameFilmedBy)
	}
	content := "Description\x00" + text
	chunk := append(binary.BigEndian.AppendUint32(nil, uint32(len(content))), "tEXt"+content...)
	chunk = binary.BigEndian.AppendUint32(chunk, crc32.ChecksumIEEE(chunk[4:]))
	return slices.Insert(bytes.Clone(png), afterHeader, chunk...)
}
