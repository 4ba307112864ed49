package camera

import (
	"context"
	"hash/crc32"
	"os/exec"
	"strings"
	"testing"
	"time"
)

// Each is compared with what ffmpeg makes of the same video in a file. Those with a drop are joined between keyframes.
func TestEachCodecThatIsFedToTheDecoderIsShownFromItsFirstKeyframe(t *testing.T) {
	const rtsp, ts, join = "-f rtsp -rtsp_transport tcp rtsp://AT", "-f mpegts tcp://AT", ` -bsf:v noise=amount=0:drop=lt(n\,5) `
	const x264, vpx = "-c:v libx264 -preset ultrafast -sc_threshold 0", " -deadline realtime -cpu-used 8 -lag-in-frames 0"
	for name, tc := range map[string]struct {
		encoder, output string
		from            int
	}{
		"H.264 with B-frames":    {x264 + " -bf 3", join + rtsp, 30},
		"H.264 in open groups":   {x264 + " -bf 3 -x264-params open-gop=1", join + rtsp, 30},
		"sound that never comes": {"-f lavfi -i sine=d=4 -c:a aac " + x264, join + "-bsf:a noise=amount=0:drop=1 -max_interleave_delta 1 " + ts, 30},
		"H.265":                  {eagerEncoders["H.265"], ts, 0},
		"MPEG-2 with B-frames":   {"-c:v mpeg2video -bf 2", ts, 0},
		"MPEG-2 by RTSP":         {"-c:v mpeg2video -bf 2", rtsp, 0},
		"MPEG-4 with B-frames":   {"-c:v mpeg4 -bf 2", rtsp, 0},
		"JPEG":                   {"-c:v mjpeg -pix_fmt yuvj420p -huffman default -force_duplicated_matrix 1 -threads 1", rtsp, 0},
		"VP8":                    {"-c:v libvpx" + vpx, rtsp, 0},
		"VP9":                    {"-c:v libvpx-vp9" + vpx, "-strict experimental " + rtsp, 0},
		"Sorenson":               {"-c:v flv", "-f flv rtmp://AT", 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const compared = 30
			ctx, stop := context.WithTimeout(t.Context(), 30*time.Second)
			defer stop()
			whole := func(source Source, pictures int) (checksums []uint32) {
				d, err := source.open(ctx)
				for err == nil && len(checksums) < pictures {
					var p picture
					if p, err = d.next(); err == nil && !p.damaged {
						checksums = append(checksums, crc32.ChecksumIEEE(p.pixels.i420))
					}
				}
				if d != nil {
					d.close(nil)
				}
				if err != nil {
					t.Fatalf("after %d whole pictures: %v", len(checksums), err)
				}
				return checksums
			}
			file := encodeTo(t, "flight.nut", tc.encoder+" -s 160x120 -g 30")
			want := whole(Source{Name: "file://" + file}, tc.from+compared)[tc.from:]
			output := strings.Fields(strings.Replace(tc.output, "AT", freeAddress(), 1))
			background(t, func(context.Context) {
				for ctx.Err() == nil && exec.CommandContext(ctx, "ffmpeg", append(strings.Fields("-readrate 2 -i "+file+" -c copy -copyinkf"), output...)...).Run() != nil {
				}
			})
			source := Source{Name: output[len(output)-1], Listen: true}
			if strings.HasPrefix(source.Name, "tcp") {
				source = Source{Name: source.Name + "?listen"}
			}
			for n, got := range whole(source, compared) {
				if got != want[n] {
					t.Fatalf("picture %d differs, or was withheld", tc.from+n)
				}
			}
		})
	}
}
