package encode

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// codecs says how ffmpeg makes each codec without delay, and how to read it
// back. Both containers give a frame's length; a bare stream shows where one
// ends only when the next begins.
var codecs = [media.Codecs]struct {
	library string
	options func(tuning) string
	read    func(*bufio.Reader) (client.Frame, error)
}{
	client.H264: {"libx264", func(t tuning) string {
		effort := "-preset veryfast -threads 2"
		if t.live { // at a live layer's rate this is as sharp, for a third less CPU
			effort = "-preset superfast -threads 1"
		}
		const leastBuffer = 13_000 // bits. x264 counts the 700 bytes that name its version, and with less its first frames are grey
		profile := "baseline"
		if t.high { // with its larger transform, smaller intra blocks take a sixth of the CPU and gain nothing
			profile = "high -partitions none"
		}
		return fmt.Sprintf(`%s -tune zerolatency -profile:v %s -forced-idr 1 -sc_threshold 0
			-bufsize %d -x264-params repeat-headers=1:force-cfr=1:fps=%.2f -f flv`, effort, profile, max(t.bitrate.Times(t.keyframe/t.fps), leastBuffer), t.fps)
	}, readFLV},
	client.VP8: {"libvpx", func(t tuning) string {
		buffer := fmt.Sprintf("-bufsize %d", t.bitrate/2)
		if t.eases() {
			buffer = fmt.Sprintf("-undershoot-pct 0 -bufsize %d", t.bitrate/3)
		}
		// Its threads wait for each other by spinning, which a busy machine cannot afford.
		return fmt.Sprintf(`-deadline realtime -cpu-used -%d -threads 1 -lag-in-frames 0 -auto-alt-ref 0 -error-resilient 1
			-minrate %d %s -max-intra-rate %d -qmin %d -qmax 63 -f ivf`, t.vp8Speed(), t.bitrate, buffer, int(100*t.keyframe), t.vp8Finest())
	}, readIVF},
}

// tuning is what an encoder's options depend on.
type tuning struct {
	bitrate  units.Bitrate
	fps      float64
	pixels   int     // in a frame
	keyframe float64 // the most that one may be, in mean frames
	live     bool
	high     bool
}

// vp8Speed returns libvpx's, of which a higher one is quicker and coarser. Above 6 it loses track of
// motion once it is short of bits, and may then take twice its rate. journal/decisions/cameras/sharp-layers.md has the figures.
func (t tuning) vp8Speed() int {
	const (
		ampleBits    = 0.11      // for each pixel
		small, large = 5e6, 20e6 // pixels a second
	)
	switch load := float64(t.pixels) * t.fps; {
	case float64(t.bitrate) >= ampleBits*load || load > large:
		return 12
	case load > small:
		return 8
	}
	return 6
}

// vp8Finest returns the least quantiser. libvpx polishes a still picture down to it, and encodes the first frame of a movement
// with it. That frame takes about 300 ms of the bitrate, by a line fitted to the measurements in journal/decisions/cameras/sharp-layers.md.
func (t tuning) vp8Finest() int {
	const slope, intercept = 51, -7.5
	return min(max(int(slope*float64(t.pixels)/float64(t.bitrate)+intercept+0.5), leastFinest), mostFinest)
}

// These are the least quantisers of a layer with ample bits, and of one with very few. With more, a still picture would lose detail.
const leastFinest, mostFinest = 6, 32

// maxFrame is far beyond any real frame, and is all that an FLV tag can hold.
const maxFrame = 1<<24 - 1

// skipHeader passes over a file's header, if that is what comes next.
func skipHeader(r *bufio.Reader, magic string, size int) {
	if start, _ := r.Peek(len(magic)); string(start) == magic {
		r.Discard(size)
	}
}

func readBytes(r io.Reader, n uint32) ([]byte, error) {
	if n > maxFrame {
		return nil, fmt.Errorf("a frame of %d bytes", n)
	}
	b := make([]byte, n)
	_, err := io.ReadFull(r, b)
	return b, err
}

func readIVF(r *bufio.Reader) (client.Frame, error) {
	skipHeader(r, "DKIF", 32)
	header, err := readBytes(r, 12)
	if err != nil {
		return client.Frame{}, err
	}
	data, err := readBytes(r, binary.LittleEndian.Uint32(header))
	return client.Frame{Data: data, Keyframe: len(data) > 0 && data[0]&1 == 0}, err // RFC 6386 §9.1
}

// readFLV returns the next picture, past the tags that hold none.
func readFLV(r *bufio.Reader) (client.Frame, error) {
	const videoTag, pictureTag, videoHeader, trailer = 9, 1, 5, 4
	skipHeader(r, "FLV", 13)
	for {
		header, err := readBytes(r, 11)
		if err != nil {
			return client.Frame{}, err
		}
		body, err := readBytes(r, binary.BigEndian.Uint32(header)&maxFrame)
		if err != nil {
			return client.Frame{}, err
		}
		r.Discard(trailer)
		if header[0] != videoTag || len(body) <= videoHeader || body[1] != pictureTag {
			continue
		}
		var nalus h264.AVCC
		if err := nalus.Unmarshal(body[videoHeader:]); err != nil {
			return client.Frame{}, err
		}
		data, err := h264.AnnexB(nalus).Marshal()
		return client.Frame{Data: data, Keyframe: h264.IsRandomAccess(nalus)}, err
	}
}

// CheckFFmpeg says what this machine lacks for encoding with the codec.
func CheckFFmpeg(codec client.Codec) error { return ffmpeg.Has(codecs[codec].library) }

// OwnOptions returns ffmpeg's options for a layer, as they are unless Settings.Options replaces them.
func OwnOptions(codec client.Codec, bitrate units.Bitrate, fps float64) string {
	return codecs[codec].options(tuning{bitrate: bitrate, fps: fps, keyframe: keyframeRatio})
}
