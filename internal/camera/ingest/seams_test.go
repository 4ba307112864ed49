package ingest

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

const videoPID = 0x100 // ffmpeg's

func isVideoPacket(p []byte) bool { return binary.BigEndian.Uint16(p[1:])&0x1fff == videoPID }

// packagedSegments returns the five of the scene in MPEG-TS.
func packagedSegments(t *testing.T, options string) (segments [][]byte) {
	folder := packaged(t, options)
	for n := range 5 {
		segments = append(segments, testkit.Must(os.ReadFile(filepath.Join(folder, fmt.Sprintf("v%d.ts", n)))))
	}
	return segments
}

// upTo returns the start of a segment, with so many of its pictures.
func upTo(segment []byte, pictures int) []byte {
	for at := 0; ; at += tsPacket {
		if p := segment[at:]; isVideoPacket(p) && p[1]&0x40 != 0 {
			if pictures--; pictures < 0 {
				return segment[:at]
			}
		}
	}
}

// recount gives the video's packets the continuity counters of a packager that has made just these segments.
func recount(segments [][]byte, eachFromZero bool) (counted [][]byte) {
	var count byte
	for _, segment := range segments {
		if segment = bytes.Clone(segment); eachFromZero {
			count = 0
		}
		for p := range slices.Chunk(segment, tsPacket) {
			if isVideoPacket(p) {
				p[3], count = p[3]&0xf0|count&0xf, count+1
			}
		}
		counted = append(counted, segment)
	}
	return counted
}

// lossesOf reads so many pictures of a finished playlist, and then whatever is left of its last segment. It returns how many losses were told of.
func lossesOf(t *testing.T, segments [][]byte, length string, pictures int) int32 {
	folder, names := t.TempDir(), ""
	for n, segment := range segments {
		os.WriteFile(filepath.Join(folder, fmt.Sprint(n)), segment, 0o600)
		names += fmt.Sprintf("#EXTINF:%s, %d ", length, n)
	}
	// The follower asks for this one only once it has finished with the others.
	finished, list := make(chan bool, 100), listOf(folder, names+"after")
	s := openWeb(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/after" {
			finished <- true
			<-r.Context().Done()
		}
		list.ServeHTTP(w, r)
	}), at("/list"))
	s.take(t, pictures)
	<-finished
	s.Close(nil)
	<-s.ended
	return s.losses.Load()
}

func TestAnySegmentThatStaysCutBetweenTwoPicturesIsToldAsLost(t *testing.T) {
	t.Parallel()
	whole := packagedSegments(t, x264)
	for _, eachFromZero := range []bool{false, true} {
		for _, cut := range []struct{ segment, kept int }{{0, 1}, {0, 9}, {1, 5}, {2, 0}, {3, 9}, {4, 1}, {4, 8}} {
			t.Run(fmt.Sprintf("%+v, each counted from zero: %v", cut, eachFromZero), func(t *testing.T) {
				t.Parallel()
				segments := recount(whole, eachFromZero)
				segments[cut.segment] = upTo(segments[cut.segment], cut.kept)
				if told := lossesOf(t, segments, "0.400", pictures-10+cut.kept); told != 1 {
					t.Errorf("%d losses are told of", told)
				}
			})
		}
	}
}

func TestWholeSegmentsAreNoLossHoweverTheyAreCountedAndRounded(t *testing.T) {
	t.Parallel()
	for _, options := range []string{x264, x264 + " -bf 2"} {
		whole := packagedSegments(t, options)
		for _, length := range []string{"0.400", "0.41", "1", "1.000"} {
			for _, eachFromZero := range []bool{false, true} {
				if told := lossesOf(t, recount(whole, eachFromZero), length, pictures); told != 0 {
					t.Errorf("%s, stated as %s s, each counted from zero: %v: %d losses are told of", options, length, eachFromZero, told)
				}
			}
		}
	}
}

// A continuity counter has four bits.
func TestACutOfSixteenPacketsBetweenTwoPicturesBringsTheBytesOfACamerasPause(t *testing.T) {
	t.Parallel()
	// Each picture of this film but the keyframes is one packet.
	const still = "-vf drawbox=t=fill,fps=50:eof_action=pass -c:v libx264 -preset ultrafast -threads 1 -g 20"
	cut := packagedSegments(t, still)
	cut[2] = upTo(cut[2], 4)
	paused := recount(cut, false) // as its packager would have counted, had the camera sent no more
	if !slices.EqualFunc(cut, paused, bytes.Equal) {
		t.Fatal("their bytes differ")
	}
	if told := lossesOf(t, cut, "0.400", 100-16); told != 0 {
		t.Errorf("%d losses are told of", told)
	}
}
