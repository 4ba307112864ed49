package remux

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"

	"github.com/steadycast/steadycast/internal/camera/container"
)

// largestPacket is more than an uncompressed picture of 4K.
const largestPacket = 64 << 20

// packets reads what the framecrc and data muxers write in turn.
type packets struct {
	from *bufio.Reader
	log  *log
	// tagged says that packets are in FLV's tags. The last header that those have brought is for the next packet.
	tagged    bool
	newHeader []byte

	header container.Format // as far as its lines have said
	base   container.TimeBase
	extra  int
	// A packet whose timestamps ffmpeg has changed has lost its PTS, and so has another format than the first.
	format, ordered *container.Format
	images          bool  // it is one file of a picture after another, such as png_pipe reads
	unstamped       bool  // some packet has had no PTS
	given           int64 // the last decoding timestamp, as ffmpeg wrote it
	lost            bool  // the last packet was marked as corrupt
}

func (r *packets) read(emit func(Packet)) error {
	for {
		if err := r.takeHeaders(); err != nil {
			return err
		}
		line, err := r.from.ReadString('\n')
		if err != nil {
			return err
		}
		if strings.HasPrefix(line, "#") {
			r.heed(line)
			continue
		}
		p, err := r.packet(line)
		if err != nil {
			return err
		}
		emit(p)
	}
}

// heed takes a line of the header, which fits one of these at most.
func (r *packets) heed(line string) {
	h := &r.header
	fmt.Sscanf(line, "#extradata 0: %d,", &r.extra)
	fmt.Sscanf(line, "#tb 0: %d/%d", &r.base.Seconds, &r.base.Ticks)
	fmt.Sscanf(line, "#codec_id 0: %s", &h.Codec)
	fmt.Sscanf(line, "#dimensions 0: %dx%d", &h.Width, &h.Height)
	fmt.Sscanf(line, "#sar 0: %d/%d", &h.Aspect[0], &h.Aspect[1])
}

func (r *packets) packet(line string) (p Packet, err error) {
	const none, key, corrupt, discard = math.MinInt64, 1, 2, 4
	var dts, pts, duration int64
	var size int
	if _, err := fmt.Sscanf(line, "0, %d, %d, %d, %d, 0x%x", &dts, &pts, &duration, &size, &p.Sum); err != nil || size < 0 || size > largestPacket {
		return p, errors.New("ffmpeg has written something other than a picture")
	}
	data, extra, err := r.data(size)
	if err != nil {
		return p, err
	}
	flags := key // unless it names them
	if _, named, ok := strings.Cut(line, "F=0x"); ok {
		fmt.Sscanf(named, "%x", &flags)
	}
	if dts == none {
		dts = r.given + duration
	}
	own := dts
	if r.format == nil {
		r.begin(extra)
	} else if dts == r.given+1 && r.base.Ticks >= 1000*r.base.Seconds {
		own = r.log.before(dts)
	}
	r.given = dts
	r.unstamped = r.unstamped || pts == none
	p.Placed, p.Duration, p.Hidden = r.base.Time(dts), r.base.Time(duration), flags&discard != 0
	if r.ordered != nil && !r.ordered.Parsed && !r.unstamped {
		p.Placed = r.base.Time(pts)
	}
	p.Header, r.newHeader = r.newHeader, nil
	if unordered := r.unstamped || own != dts; unordered && r.format == r.ordered {
		r.format = new(*r.format)
		r.format.Unordered = true
	} else if !unordered && flags&key != 0 {
		r.format = cmp.Or(r.ordered, r.format)
	}
	if r.format.Unordered {
		pts = own
	}
	// A parser puts the mark on the packet before the damaged one.
	p.Packet = container.Packet{Data: data, PTS: r.base.Time(pts), DTS: r.base.Time(own), Key: flags&key != 0, Lost: r.lost || flags&corrupt != 0}
	p.Format, p.Untimed, r.lost = r.format, r.untimed(), flags&corrupt != 0
	return p, nil
}

// data returns the packet that a line has announced, and the header that the stream began with.
func (r *packets) data(size int) (data, extra []byte, err error) {
	if r.tagged {
		extra = r.newHeader
		if err := r.takeHeaders(); err != nil {
			return nil, nil, err
		}
		data, err = r.tag()
		return data, extra, err
	}
	data = make([]byte, size)
	_, err = io.ReadFull(r.from, data)
	split := min(r.extra, size)
	return data[split:], data[:split:split], err
}

func (r *packets) begin(extra []byte) {
	f := r.header
	f.Extra = extra
	r.log.describe(&f)
	r.images = strings.HasSuffix(f.Container, "pipe") && f.Container != container.Y4M
	if r.untimed() {
		f.Container = container.Bare
	}
	f.Unordered = r.untimed() || f.Container == container.AVI || f.Container == container.MPEGPS
	r.format = &f
	if !f.Unordered {
		r.ordered = &f
	}
}

// untimed reports whether the codec and the time base are those of a demuxer that counts pictures.
func (r *packets) untimed() bool {
	const bareStreams, pictures = 1_200_000, 25
	return r.base.Seconds == 1 && (r.base.Ticks == bareStreams || r.base.Ticks == pictures && (r.images || r.header.Codec == "mjpeg"))
}
