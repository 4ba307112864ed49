package camera

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Source is where pictures come from.
type Source struct {
	// Name is a URL, a V4L2 device, a file, or "test" for a pattern.
	Name string
	// Listen waits for the camera to push to the URL, as drones do.
	Listen bool
	// Delay is how old pictures are when they reach this machine, which nothing
	// here can see.
	Delay time.Duration
}

// LogValue keeps the URL's secrets out of logs.
func (s Source) LogValue() slog.Value { return slog.StringValue(redact(s.Name)) }

// input returns ffmpeg's arguments for reading the source.
func (s Source) input() ([]string, error) {
	scheme, _, isURL := strings.Cut(s.Name, "://")
	var options []string
	switch {
	case s.Listen && scheme == "rtmp":
		options = []string{"-listen", "1"}
	case s.Listen && scheme == "srt":
		options = []string{"-mode", "listener"}
	case s.Listen && scheme == "rtsp":
		options = []string{"-rtsp_flags", "listen"}
	case s.Listen:
		return nil, errors.New("--listen takes an rtmp://, srt:// or rtsp:// address, such as rtmp://0.0.0.0:1935/live")
	case scheme == "rtsp" || scheme == "rtsps":
		options = []string{"-rtsp_transport", "tcp"} // a loss over UDP would be encoded into every layer as a smear
	case isURL:
	case s.Name == "test":
		return []string{"-f", "lavfi", "-i", "testsrc2=size=1280x720:rate=30"}, nil
	case strings.HasPrefix(s.Name, "/dev/"): // it may be plugged in later
		return []string{"-f", "v4l2", "-video_size", "1280x720", "-i", s.Name}, nil
	default:
		if _, err := os.Stat(s.Name); err != nil {
			return nil, fmt.Errorf("%w; a source is a file, a device such as /dev/video0, an rtsp://, rtmp:// or srt:// URL, or the word test", err)
		}
		return []string{"-stream_loop", "-1", "-i", "file:" + s.Name}, nil
	}
	// Decoding frames in parallel holds back one for each thread, and looking
	// for streams takes five seconds unless told otherwise.
	return append(options, "-thread_type", "slice", "-analyzeduration", "500000", "-fpsprobesize", "0", "-i", s.Name), nil
}

// age returns how old even the quickest picture is once it has been decoded,
// given the time between pictures. journal/camera-agent.md has the measurements.
func (s Source) age(interval time.Duration) time.Duration {
	const decoding, usualSRTLatency = 10 * time.Millisecond, 120 * time.Millisecond
	age := s.Delay + decoding
	u, err := url.Parse(s.Name)
	switch {
	case err != nil || u.Scheme == "" || strings.HasPrefix(u.Scheme, "rtmp"):
		return age
	case strings.HasPrefix(u.Scheme, "rtsp"): // ffmpeg sees a frame end only when the next begins
		return age + interval
	case u.Scheme != "srt": // in MPEG-TS it does so twice over
		return age + 2*interval
	}
	if microseconds, err := strconv.Atoi(u.Query().Get("latency")); err == nil {
		return age + 2*interval + time.Duration(microseconds)*time.Microsecond
	}
	return age + 2*interval + usualSRTLatency
}

// picture is one raw frame, in I420. Encoders share it, so none writes to it.
type picture struct {
	pixels   []byte
	stamp    time.Duration // on the source's clock
	captured time.Time
}

// decoder is one connection to a source.
type decoder struct {
	*child
	pictures      *bufio.Reader
	stamps        *bufio.Reader
	stampPipe     *os.File
	width, height int
}

const (
	connectPatience = 20 * time.Second // a camera's next keyframe may be ten seconds away
	sourcePatience  = 3 * time.Second
	// Square pixels, at most 720p either way up, and even when quartered for the base layer.
	fit = "scale=iw*sar:ih,scale='min(iw,if(gt(iw,ih),1280,720))':'min(ih,if(gt(iw,ih),720,1280))'" +
		":force_original_aspect_ratio=decrease:force_divisible_by=8,format=yuv420p"
)

// filters returns what is done to each picture. A source that has no pace of its
// own is given one after decoding: a decoder holds pictures back, and lets them
// all go at the end of a file.
func (s Source) filters() string {
	if strings.Contains(s.Name, "://") || strings.HasPrefix(s.Name, "/dev/") {
		return fit
	}
	return fit + ",realtime"
}

// open returns when the source's first picture is there. A drone that is to push
// may be hours from taking off, but once it has spoken it must get on with it.
func (s Source) open(ctx context.Context) (*decoder, error) {
	u, err := url.Parse(s.Name)
	if !s.Listen || err != nil || usualPorts[u.Scheme] == "" {
		return s.decode(ctx, func(ffmpeg *child) {
			if s.Listen { // over SRT, where only ffmpeg can tell that somebody has called
				ffmpeg.watchdog.Stop()
			}
		})
	}
	c, err := awaitCaller(ctx, *u)
	if err != nil {
		return nil, err
	}
	s.Name = c.inner.String()
	return s.decode(ctx, func(ffmpeg *child) { go c.putThrough(ffmpeg.life) })
}

// decode starts ffmpeg, once prepare has seen it. Raw video has no room for timestamps,
// so they come through a second pipe, as a line of milliseconds for each frame.
func (s Source) decode(ctx context.Context, prepare func(*child)) (*decoder, error) {
	input, err := s.input()
	if err != nil {
		return nil, err
	}
	asIs := []string{"-fps_mode", "passthrough", "-enc_time_base", "1:1000", "-flush_packets", "1"}
	d := &decoder{child: newChild(ctx, connectPatience, slices.Concat(input,
		[]string{"-map", "0:v:0", "-vf", s.filters(), "-f", "yuv4mpegpipe"}, asIs, []string{"pipe:1"},
		[]string{"-map", "0:v:0", "-c:v", "wrapped_avframe", "-f", "mkvtimestamp_v2"}, asIs, []string{"pipe:3"})...)}
	prepare(d.child)
	pictures, err := d.StdoutPipe()
	if err != nil {
		return nil, d.close(err)
	}
	var theirs *os.File
	if d.stampPipe, theirs, err = os.Pipe(); err != nil {
		return nil, d.close(err)
	}
	d.ExtraFiles = []*os.File{theirs}
	d.pictures, d.stamps = bufio.NewReader(pictures), bufio.NewReader(d.stampPipe)
	if err := errors.Join(d.Start(), theirs.Close()); err != nil {
		return nil, d.close(err)
	}
	if _, err := fmt.Fscanf(d.pictures, "YUV4MPEG2 W%d H%d", &d.width, &d.height); err != nil {
		return nil, d.close(err)
	}
	d.pictures.ReadString('\n') // the rest of the header; a failure shows at the next read
	return d, nil
}

func (d *decoder) close(err error) error {
	defer d.stampPipe.Close()
	return d.child.close(err)
}

// settle throws away the source's first pictures, which come in a rush and are
// old. It learns from them where the source's clock stands, and its frame rate.
func (d *decoder) settle(clock *captureClock) (rate float64, err error) {
	const leastTime, leastFrames = 500 * time.Millisecond, 8
	clock.forget()
	last, err := d.next(clock)
	var steps []time.Duration
	for began := time.Now(); err == nil && (time.Since(began) < leastTime || len(steps) < leastFrames); {
		var p picture
		if p, err = d.next(clock); p.stamp > last.stamp {
			steps = append(steps, p.stamp-last.stamp)
		}
		last = p
	}
	if err != nil {
		return 0, err
	}
	// The mean of the middle half ignores gaps, and is finer than a millisecond.
	slices.Sort(steps)
	steps = steps[len(steps)/4 : len(steps)*3/4]
	var sum time.Duration
	for _, step := range steps {
		sum += step
	}
	return float64(len(steps)) / sum.Seconds(), nil
}

func (d *decoder) next(clock *captureClock) (picture, error) {
	if _, err := d.pictures.ReadString('\n'); err != nil { // "FRAME"
		return picture{}, err
	}
	arrived := time.Now()
	d.watchdog.Reset(sourcePatience)
	p := picture{pixels: make([]byte, d.width*d.height*3/2)}
	if _, err := io.ReadFull(d.pictures, p.pixels); err != nil {
		return picture{}, err
	}
	line, err := d.stamps.ReadString('\n')
	if strings.HasPrefix(line, "#") { // the header
		line, err = d.stamps.ReadString('\n')
	}
	if err != nil {
		return picture{}, err
	}
	ms, err := strconv.ParseInt(strings.TrimSpace(line), 10, 64)
	p.stamp = time.Duration(ms) * time.Millisecond
	p.captured = clock.captured(arrived, p.stamp)
	return p, err
}
