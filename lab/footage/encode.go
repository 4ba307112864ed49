package footage

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

// Record encodes source, a video file of Frames pictures, into the files that
// this package embeds. It needs ffmpeg.
func Record(ctx context.Context, source []byte, dir string) error {
	for layer, format := range Formats {
		for n := range format.Takes {
			file, err := encode(ctx, source, media.VP8, format, n)
			if err != nil {
				return err
			}
			// The encoder falls a few percent short of its rate, so it is asked again for that much more.
			corrected := format
			corrected.Rate = format.Rate.Times(float64(format.Rate.In(Frames*FrameInterval)) / float64(len(file)-ivfOverhead))
			if file, err = encode(ctx, source, media.VP8, corrected, n); err != nil {
				return err
			}
			if err := os.WriteFile(filepath.Join(dir, takeName(layer, n)), file, 0o644); err != nil {
				return err
			}
		}
	}
	return nil
}

// PipelineH264 returns Pipeline encoded again in H.264, which needs ffmpeg and
// takes it a few seconds.
func PipelineH264(ctx context.Context) (*Clip, error) {
	clip := &Clip{Codec: media.H264}
	for layer, format := range Formats {
		source, err := recorded.ReadFile("pipeline/" + takeName(layer, 0))
		if err != nil {
			return nil, err
		}
		for n := range format.Takes {
			file, err := encode(ctx, source, media.H264, format, n)
			if err != nil {
				return nil, err
			}
			clip.takes[layer] = append(clip.takes[layer], splitAnnexB(file))
		}
	}
	return clip, nil
}

// encoders hold ffmpeg to fixed keyframes of about four mean frames, as a live
// camera's encoder is set up.
var encoders = [media.Codecs]string{
	media.VP8: "-c:v libvpx -deadline good -cpu-used 1 -lag-in-frames 0 -auto-alt-ref 0 -qmin 1 -qmax 63" +
		" -max-intra-rate 200 -undershoot-pct 100 -overshoot-pct 100 -f ivf",
	media.H264: "-c:v libx264 -preset superfast -tune zerolatency -profile:v baseline -threads 1" +
		" -x264-params aud=1:repeat-headers=1:scenecut=0 -f h264",
}

// encode returns one take of one layer.
func encode(ctx context.Context, source []byte, codec media.Codec, f Format, take int) ([]byte, error) {
	args := fmt.Sprintf("-v error -i pipe:0 -vf scale=%d:%d:flags=lanczos,loop=1:%d,trim=start_frame=%d,setpts=N/30/TB"+
		" -r 30 -frames:v %[3]d -g %[5]d -keyint_min %[5]d -b:v %[6]d -minrate %[6]d -maxrate %[6]d -bufsize %d -rc_init_occupancy %d %s pipe:1",
		f.Width, f.Height, Frames, f.start(take), f.Period, f.Rate, f.Rate/2, f.Rate/4, encoders[codec])
	ffmpeg := exec.CommandContext(ctx, "ffmpeg", strings.Fields(args)...)
	var complaint bytes.Buffer
	ffmpeg.Stdin, ffmpeg.Stderr = bytes.NewReader(source), &complaint
	file, err := ffmpeg.Output()
	if err != nil {
		return nil, fmt.Errorf("encoding footage with ffmpeg (make test installs it): %w: %s", err, &complaint)
	}
	return file, nil
}

const (
	fileHeader, frameHeader = 32, 12
	ivfOverhead             = fileHeader + Frames*frameHeader
)

// splitIVF returns the frames of a file that ffmpeg wrote.
func splitIVF(file []byte) (frames take) {
	for rest := file[fileHeader:]; len(rest) > 0; {
		end := frameHeader + int(binary.LittleEndian.Uint32(rest))
		frames, rest = append(frames, rest[frameHeader:end:end]), rest[end:]
	}
	return frames
}

// splitAnnexB returns the access units of a stream in which a delimiter starts
// each, without the delimiters.
func splitAnnexB(file []byte) (frames take) {
	for _, unit := range bytes.Split(file, []byte{0, 0, 0, 1, 9})[1:] {
		frames = append(frames, unit[1:])
	}
	return frames
}
