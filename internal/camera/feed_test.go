package camera

import (
	"context"
	"hash/crc32"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/decode"
	"github.com/steadycast/steadycast/internal/camera/source"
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
			whole := func(src source.Source, pictures int) (checksums []uint32) {
				src.Lossless = strings.Contains(tc.encoder, "libvpx")
				d, err := open(ctx, src)
				for err == nil && len(checksums) < pictures {
					var p decode.Picture
					if p, err = d.Next(); err == nil && !p.Damaged {
						checksums = append(checksums, crc32.ChecksumIEEE(p.Pixels.I420))
					}
				}
				if d != nil {
					d.End(nil)
				}
				if err != nil {
					t.Fatalf("after %d whole pictures: %v", len(checksums), err)
				}
				return checksums
			}
			file := encodeTo(t, "flight.nut", tc.encoder+" -s 160x120 -g 30")
			want := whole(pipeOf(t, file), tc.from+compared)[tc.from:]
			output := strings.Fields(strings.Replace(tc.output, "AT", freeAddress(), 1))
			background(t, func(context.Context) {
				for ctx.Err() == nil && exec.CommandContext(ctx, "ffmpeg", append(strings.Fields("-readrate 2 -i "+file+" -c copy -copyinkf"), output...)...).Run() != nil {
				}
			})
			src := source.Source{Name: output[len(output)-1], Listen: true}
			if strings.HasPrefix(src.Name, "tcp") {
				src = source.Source{Name: src.Name + "?listen"}
			}
			for n, got := range whole(src, compared) {
				if got != want[n] {
					t.Fatalf("picture %d differs, or was withheld", tc.from+n)
				}
			}
		})
	}
}

// The stream comes all at once, so the decoder is far behind what is known of the units. Sixteen packets leave the count as it was.
func TestNoPictureThatIsFedAfterALossPassesForWholeThoughItDiffers(t *testing.T) {
	for name, encoder := range map[string]string{
		"H.264": shortH264, "B-frames": shortH264 + " -bf 3", "open groups": shortH264 + " -bf 3 -x264-params open-gop=1:b-adapt=0",
		"H.265": shortH265, "MPEG-2": "-c:v mpeg2video -g 10 -bf 2 -q 2", "MPEG-4": "-c:v mpeg4 -g 10 -bf 2 -q 2",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			whole := func(stream []byte) map[time.Duration]uint32 {
				server := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
				defer server.Close()
				go func() {
					agent := testkit.Must(server.Accept())
					defer agent.Close()
					agent.Write(stream)
				}()
				d := testkit.Must(open(t.Context(), source.Source{Name: "tcp://" + server.Addr().String()}))
				defer d.End(nil)
				checksums := map[time.Duration]uint32{}
				for p, err := d.Next(); err == nil; p, err = d.Next() {
					if !p.Damaged {
						checksums[p.Stamp] = crc32.ChecksumIEEE(p.Pixels.I420)
					}
				}
				return checksums
			}
			stream := testkit.Must(os.ReadFile(encodeTo(t, "flight.ts", encoder)))
			truth := whole(stream)
			for seed := range uint64(4 * *spoilt) {
				random, cut := rand.New(rand.NewPCG(seed, 0)), slices.Clone(stream)
				for _, tenth := range []int{7, 4, 1} {
					from := (tenth*len(stream) + random.IntN(len(stream))) / 10 / tsPacket * tsPacket
					cut = slices.Delete(cut, from, from+[]int{1, 7, 16, 112}[random.IntN(4)]*tsPacket)
				}
				got := whole(cut)
				for stamp, checksum := range got {
					if checksum != truth[stamp] {
						t.Errorf("seed %d: the picture at %v differs, and passes for whole", seed, stamp)
					}
				}
				if len(truth) < 119 || len(got) < 40 {
					t.Errorf("seed %d: of 120 pictures, %d pass for whole, and %d with no loss", seed, len(got), len(truth))
				}
			}
		})
	}
}
