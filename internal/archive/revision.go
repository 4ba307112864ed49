package archive

import (
	"bytes"
	"encoding/json"
	"slices"
	"time"

	"github.com/abema/go-mp4"
)

// Frames are written before all is known of them. A revision is a skip box, before a fragment or a checkpoint, that says
// anew what goes with the last frames before it. It holds one of these, and then a JSON list with an entry for each frame.
const (
	revisedTelemetry = "steadycast revised telemetry 1 " // as after telemetryPrefix
	revisedTimes     = "steadycast revised times 1 "     // in ticks
)

// Revise takes all the frames so far, as they are now known. The next Fragment begins with what has changed.
func (e *Encoder) Revise(frames []Frame) {
	since := func(same func(a, b Frame) bool) []Frame {
		n := 0
		for n < len(frames) && same(frames[n], e.frames[n]) {
			n++
		}
		return frames[n:]
	}
	if moved := since(func(a, b Frame) bool { return a.At == b.At }); len(moved) > 0 {
		var ticks []int64
		for _, f := range moved {
			ticks = append(ticks, toTicks(f.At))
		}
		e.ahead = append(e.ahead, listBox(revisedTimes, ticks)...)
	}
	if changed := since(func(a, b Frame) bool { return a.Telemetry == b.Telemetry && a.Lead == b.Lead }); len(changed) > 0 {
		e.ahead = append(e.ahead, listBox(revisedTelemetry, store(changed))...)
	}
	copy(e.frames, frames)
}

func listBox[T any](prefix string, entries []T) []byte {
	list, _ := json.Marshal(entries) // package telemetry has made or checked the values
	return box(mp4.BoxTypeSkip(), append([]byte(prefix), list...))
}

// readList returns nothing if a box is of another kind, or cannot be read. The video is worth having even so.
func readList[T any](prefix string, content []byte) (entries []T) {
	if list, ours := bytes.CutPrefix(content, []byte(prefix)); !ours || json.Unmarshal(list, &entries) != nil {
		return nil
	}
	return entries
}

// annotate returns the frames of a file's fragments, with what its skip boxes say of them.
func annotate(data []byte, fragments [][]Frame) (frames []Frame) {
	boxes, _ := mp4.ExtractBoxes(bytes.NewReader(data), nil, []mp4.BoxPath{{mp4.BoxTypeMoof()}, {mp4.BoxTypeSkip()}})
	for _, b := range boxes {
		if b.Type == mp4.BoxTypeMoof() && len(fragments) > 0 {
			frames, fragments = append(frames, fragments[0]...), fragments[1:]
			continue
		}
		content := data[b.Offset+b.HeaderSize : b.Offset+b.Size]
		for _, prefix := range []string{telemetryPrefix, revisedTelemetry} {
			giveLast(frames, restore(readList[storedTelemetry](prefix, content)), func(f *Frame, has Frame) { f.Telemetry, f.Lead = has.Telemetry, has.Lead })
		}
		giveLast(frames, restoreReceived(readList[int64](receivedPrefix, content)), func(f *Frame, at time.Time) { f.Received = at })
		giveLast(frames, readList[int64](revisedTimes, content), func(f *Frame, ticks int64) { f.At = fromTicks(ticks) })
	}
	return append(frames, slices.Concat(fragments...)...)
}

// giveLast pairs frames and entries from their ends, since what remains of a damaged file lacks its first frames.
func giveLast[T any](frames []Frame, entries []T, give func(*Frame, T)) {
	for n := 1; n <= min(len(frames), len(entries)); n++ {
		give(&frames[len(frames)-n], entries[len(entries)-n])
	}
}
