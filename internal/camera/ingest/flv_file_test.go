package ingest

import (
	"bytes"
	"slices"
	"strings"
	"testing"
)

func unitsOfFLV(stream []byte, pieceSize int) (units []Unit) {
	var f flvFile
	f.emit = func(u Unit) { units = append(units, u) }
	for piece := range slices.Chunk(stream, pieceSize) {
		f.write(piece)
	}
	return units
}

func TestFLVIsReadHoweverItIsCutUpOrCutShort(t *testing.T) {
	first, second := encoded(x264+" -f flv"), encoded(x264+" -s 96x64 -coder 1 -f flv")
	sent, then := unitsOfFLV(first, len(first)), unitsOfFLV(second, len(second))
	if codec, _ := CodecAt(first[:1000]); codec != H264 || len(sent) != pictures || strings.Contains(outline(sent), "!") {
		t.Fatalf("it is %q: %s", codec, outline(sent))
	}
	for _, size := range []int{1, 7, 4096} {
		for _, cut := range []int{0, 2, len(first) / 2} {
			got := unitsOfFLV(slices.Concat(first[:len(first)-cut], second), size)
			before := len(got) - pictures
			if before < pictures/4 || cut <= tagTrailer && before != pictures || !slices.EqualFunc(got, slices.Concat(sent[:before], then), sameUnit) {
				t.Errorf("in pieces of %d, with another writer after all but %d bytes: %s", size, cut, outline(got))
			}
		}
	}
	got := unitsOfFLV(slices.Delete(bytes.Clone(first), len(first)/2, len(first)/2+2000), 4096)
	if !strings.Contains(outline(got), "!") || !slices.EqualFunc(got[len(got)-10:], sent[pictures-10:], sameUnit) {
		t.Errorf("with some bytes lost: %s", outline(got))
	}
}

func TestAFalseTagAfterALossHoldsUpNoTrueOne(t *testing.T) {
	const falseTag = "\x09\x09\x00\x20\x00\x00\x00\x00\x00\x00\x00"
	stream := encoded(x264 + " -f flv")
	var got []Unit
	var f flvFile
	f.emit = func(u Unit) { got = append(got, u) }
	f.write(stream[:len(stream)/2])
	f.interrupt()
	for piece := range slices.Chunk(append([]byte(falseTag), stream[len(stream)/2:]...), 100) {
		f.write(piece)
	}
	if len(got) != pictures-1 {
		t.Errorf("got %s", outline(got))
	}
}

func FuzzFLV(f *testing.F) {
	f.Add(encoded(x264+" -frames:v 3 -s 32x32 -f flv"), uint8(9))
	f.Fuzz(func(_ *testing.T, stream []byte, size uint8) { unitsOfFLV(stream, 1+int(size)) })
}
