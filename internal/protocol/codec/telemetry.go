package codec

import (
	"bytes"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

// Telemetry travels inside its frame, where decoders skip it, so it is repaired, pulled and failed over with it, and no relay
// need know. In H.264 it is an SEI message of unregistered user data. VP8 has no such place, so there it follows the last partition.
//
// A viewer has every frame since a keyframe. So it is sent in each keyframe, and otherwise only when it changes. See journal/decisions/telemetry/telemetry.md.
//
// Every viewer gets the same bytes, and a new one may have no right to an earlier flight's position. So stale values are not repeated.
// A keyframe then has only their age, by which a viewer that has them already knows to keep them.

const (
	// telemetryID is a random UUID, which stands for this version of the format. Like the text after it, it has no zero byte to be escaped.
	telemetryID = "\x9b\x51\xd3\x2e\x7c\x84\x4f\x1a\xa6\x0d\x58\xe2\x3b\xc7\x19\x75"
	// A VP8 decoder reads zeros past a partition's end, so with these it reads what it would have.
	vp8Lead = "\x00\x00\x00\x00" + telemetryID
	// seiLead is a start code, the NAL unit's header, and the message's type (H.264 §7.3.2.3.1).
	seiLead, seiEnd = "\x00\x00\x00\x01\x06\x05", 0x80
	// byArrival comes before the age, where a viewer that does not know it reads the same number.
	byArrival = '0'

	// Changes may take one byte in bytesEach of a layer, and leastRate bytes a second in any case.
	bytesEach, leastRate = 40, 400
	// Two readings of the same values are one if they were measured within sameReading.
	sameReading = 100 * time.Millisecond
	// The camera's clock wraps, so no Age is told as longer.
	longestAge = time.Hour
)

// reading is a Telemetry, as of the last frame.
type reading struct {
	media.Telemetry
	frame media.Timestamp
}

// advance returns the reading as of a frame, though a keyframe clears it.
func (r *reading) advance(f *media.Frame) (aged media.Telemetry) {
	r.Age, r.frame = min(r.Age+f.Timestamp.Sub(r.frame).Abs(), longestAge), f.Timestamp
	aged = r.Telemetry
	if f.Keyframe || r.JSON == "" {
		r.Telemetry = media.Telemetry{}
	}
	return aged
}

// TelemetryWriter serves one layer of a publisher. The zero value is ready to use.
type TelemetryWriter struct {
	told   reading
	last   reading // the last frame's, told or not
	credit float64 // bytes
}

// isOver reports whether a frame's values are stale, and have not just come. Those of a source that lags are stale as they come.
func (w *TelemetryWriter) isOver(f *media.Frame) bool {
	last, since := w.last, f.Timestamp.Sub(w.last.frame).Abs()
	w.last = reading{f.Telemetry, f.Timestamp}
	justCame := last.JSON != "" && last.JSON != f.Telemetry.JSON && since < media.TelemetryLasts && f.Telemetry.Age <= last.Age+since
	return f.Telemetry.JSON != "" && f.Telemetry.Stale() && !justCame
}

// Embed returns a frame's Data, with its Telemetry if viewers need that and the layer has room.
func (w *TelemetryWriter) Embed(f media.Frame) []byte {
	earned := max(float64(len(f.Data))/bytesEach, leastRate*f.Timestamp.Sub(w.told.frame).Seconds())
	w.credit = min(w.credit+earned, 0)
	w.told.advance(&f)
	f.Telemetry.Age = min(f.Telemetry.Age, longestAge)
	same := f.Telemetry.JSON == w.told.JSON && f.Telemetry.ByArrival == w.told.ByArrival && (f.Telemetry.Age-w.told.Age).Abs() < sameReading
	over := w.isOver(&f)
	if same || (over || w.credit < 0) && !f.Keyframe {
		return f.Data
	}
	w.told.Telemetry = f.Telemetry
	var text []byte
	if f.Telemetry.ByArrival {
		text = append(text, byArrival)
	}
	text = strconv.AppendInt(text, f.Telemetry.Age.Milliseconds(), 10)
	if !over {
		text = append(text, " "+f.Telemetry.JSON...)
	}
	if !f.Keyframe {
		w.credit -= float64(len(vp8Lead) + len(text))
	}
	if f.Codec == media.VP8 {
		return slices.Concat(f.Data, []byte(vp8Lead), text)
	}
	at, size := firstSlice(f.Data), len(telemetryID)+len(text)
	length := append(bytes.Repeat([]byte{0xff}, size/0xff), byte(size%0xff))
	return slices.Concat(f.Data[:at], []byte(seiLead), length, []byte(telemetryID), text, []byte{seiEnd}, f.Data[at:])
}

// firstSlice returns where the start code of an access unit's first slice begins.
func firstSlice(frame []byte) int {
	for at := 0; at+3 < len(frame); at++ {
		if kind := frame[at+3] & nalType; kind >= nalSlice && kind <= nalIDR && bytes.HasPrefix(frame[at:], startCode[1:]) {
			return len(bytes.TrimRight(frame[:at], "\x00"))
		}
	}
	return len(frame)
}

// TelemetryReader serves one session of a viewer. The zero value is ready to use.
type TelemetryReader struct{ last reading }

// Extract takes each frame from a keyframe on. It fills in the Telemetry, and leaves the Data as its encoder made it.
func (r *TelemetryReader) Extract(f *media.Frame) {
	had := r.last.advance(f)
	var text string
	if f.Data, text = cutTelemetry(f.Codec, f.Data); text != "" {
		r.last.Telemetry = parseTelemetry(text, had)
	}
	f.Telemetry = r.last.Telemetry
}

func cutTelemetry(c media.Codec, frame []byte) (rest []byte, text string) {
	const longest = media.MaxTelemetry + 64
	if c == media.VP8 {
		tail := max(0, len(frame)-longest)
		before, after, _ := bytes.Cut(frame[tail:], []byte(vp8Lead))
		return frame[:tail+len(before)], string(after)
	}
	end := firstSlice(frame)
	before, after, found := bytes.Cut(frame[:end], []byte(telemetryID))
	start := bytes.LastIndex(before, []byte(seiLead))
	if !found || start < 0 || len(after) == 0 || len(after) > longest {
		return frame, ""
	}
	text = string(after[:len(after)-1])
	return append(frame[:start], frame[end:]...), text
}

func parseTelemetry(text string, had media.Telemetry) media.Telemetry {
	age, values, hasValues := strings.Cut(text, " ")
	ms, err := strconv.ParseUint(age, 10, 32)
	if !hasValues && (had.Age-time.Duration(ms)*time.Millisecond).Abs() < sameReading {
		values = had.JSON
	}
	if err != nil || values == "" {
		return media.Telemetry{}
	}
	return media.Telemetry{JSON: values, Age: time.Duration(ms) * time.Millisecond, ByArrival: len(age) > 1 && age[0] == byArrival}
}
