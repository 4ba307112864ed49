package camera

import (
	"bytes"
	"context"
	"io"
	"time"

	"github.com/steadycast/steadycast/internal/camera/framing"
)

// ffmpeg looks for a format only each time that it has read twice as much, which in a thin stream takes minutes.
// So a bare stream that is joined between keyframes is read away up to its next parameter sets. Nothing before those can be decoded.

// firstSet returns where H.264's SPS or H.265's VPS begins, or -1.
func firstSet(data []byte) int {
	at := -len(startCode)
	for unit := range nalUnits(data, false) {
		if at >= 0 && len(unit) > 1 && (unit[0]&0x9f == 7 || string(unit[:2]) == "\x40\x01") {
			return len(bytes.TrimSuffix(data[:at], []byte{0}))
		}
		at += len(startCode) + len(unit)
	}
	return -1
}

// bareSlices returns how many predicted slices of H.264 or H.265 some bytes have, or -1 if they are of another format.
func bareSlices(data []byte) (slices int) {
	if framing.BeginsContainer(data) {
		return -1
	}
	for unit := range nalUnits(data, false) {
		if unit = bytes.TrimRight(unit, "\x00"); bytes.Contains(unit, []byte{0, 0, 0}) || bytes.Contains(unit, []byte{0, 0, 2}) { // no NAL unit has those
			return -1
		}
	}
	_, data, _ = bytes.Cut(data, []byte(startCode))
	for unit := range nalUnits(data, false) {
		switch {
		case len(unit) < 2:
		case unit[0]&0x80 != 0:
			return -1
		case unit[0]&0x1f == 1, unit[0]&^0x0e == 0 && unit[1] >= 1 && unit[1] <= 7:
			slices++
		case unit[0] != 6 && unit[0] != 9 && unit[0] != 12 && unit[1] != 1: // no SEI, delimiter or filler
			return -1
		}
	}
	return slices
}

// skipToSets does that, if a pipe brings such a stream. It gives up if no sets come, so that the log can say so.
func skipToSets(ctx context.Context, peek func(most int) []byte, pipe io.Reader) error {
	const look, mostBytes, mostLooks, proof, longestStart = 10 * time.Millisecond, 16 << 10, 100, 3, 5
	for began, looks, skipping := time.Now(), 0, false; ctx.Err() == nil; looks++ {
		next := peek(mostBytes)
		switch at, slices := firstSet(next), bareSlices(next); {
		case at >= 0 && (skipping || bareSlices(next[:at]) >= proof):
			_, err := io.CopyN(io.Discard, pipe, int64(at))
			return err
		case at >= 0, slices < 0, slices == 0 && !skipping, looks > mostLooks: // after a silence, it may have another writer
			return nil
		case time.Since(began) > connectPatience:
			return errNoStart
		case len(next) > longestStart && (skipping || slices >= proof):
			io.CopyN(io.Discard, pipe, int64(len(next)-longestStart))
			skipping, looks = true, 0
		default:
			time.Sleep(look)
		}
	}
	return ctx.Err()
}
