package decode

import (
	"bytes"
	"io"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/ingest"
)

func TestADecoderFindsWhichRecordedPicturesLackAPart(t *testing.T) {
	for _, encoder := range []string{"mpeg1video -f mpegts", "mpeg2video -bf 2 -f mpegts", "mpeg4 -bf 2 -f mpegts", "flv -f flv"} {
		t.Run(encoder, func(t *testing.T) {
			t.Parallel()
			film := testkit.Must(exec.Command("ffmpeg", strings.Fields("-f lavfi -i testsrc2=size=96x64,noise=alls=30:allf=t -frames:v 72 -g 12 -q:v 5 -threads 1 -c:v "+encoder+" -")...).Output())
			stream := testkit.Must(ingest.OpenPipe(t.Context(), ingest.Config{AnyFormat: true}, io.NopCloser(bytes.NewReader(film))))
			var units []ingest.Unit
			var keys []int
			for u, err := stream.Read(); err == nil; u, err = stream.Read() {
				if u.Key {
					keys = append(keys, len(units))
				}
				units = append(units, u)
			}
			const piece = 3 // begins at that keyframe, whose B-frames lack the picture before
			for _, cut := range [][]int{nil, {keys[piece] + 1, keys[piece+2]}, {len(units) - 1}} {
				damaged, want := slices.Clone(units), make([]bool, len(units))
				for _, n := range cut {
					damaged[n].Data = damaged[n].Data[:len(damaged[n].Data)*2/3]
					for want[n] = true; n+1 < len(units) && !units[n+1].Key; n++ {
						want[n+1] = true
					}
				}
				if got, err := Malformed(t.Context(), damaged[keys[piece]:]); err != nil || !slices.Equal(got, want[keys[piece]:]) {
					t.Errorf("with %v cut short, and keyframes at %v, it finds %v: %v", cut, keys, got, err)
				}
			}
		})
	}
}
