package camera

import (
	"bytes"
	"encoding/binary"
	"regexp"
	"slices"

	"github.com/steadycast/steadycast/internal/camera/intact"
)

// readWhole reports whether all of a codec's packets are read, to see that they lack no part.
func readWhole(codec string) bool { return codec == "h264" || codec == "hevc" || codec == "mjpeg" }

// parts takes a stream's pictures out of their container's framing, and has them checked.
type parts struct {
	checker    intact.Checker
	record     []byte // of parameter sets, from the container's header
	lengthSize int    // before each unit, as that says, or 0 between start codes
	units      [][]byte
}

// broken takes the next packet, and reports whether its picture's own bits show a loss.
func (p *parts) broken(codec string, packet []byte, key bool) bool {
	switch codec {
	case "h264":
		return p.checker.H264(p.split(codec, packet, key)) == intact.Broken
	case "hevc":
		return p.checker.H265(p.split(codec, packet, key)) == intact.Broken
	}
	return codec == "mjpeg" && p.checker.JPEG(packet) == intact.Broken
}

// split heeds a record only once, since ffmpeg repeats the first after the stream has replaced it.
func (p *parts) split(codec string, packet []byte, key bool) [][]byte {
	if p.units = p.units[:0]; key && hasRecord(packet) {
		rest := afterRecord(codec, packet)
		if r := record(packet[:len(packet)-len(rest)]); !bytes.Equal(r, p.record) {
			p.record = bytes.Clone(r)
			p.units, p.lengthSize = r.parameters(codec)
		}
		packet = rest
	}
	if p.lengthSize == 0 || p.lengthSize == 4 {
		p.units = slices.AppendSeq(p.units, nalUnits(packet, p.lengthSize > 0))
	}
	return p.units
}

// parameters returns a record's parameter sets, and how many bytes each later unit's length has.
func (r record) parameters(codec string) (units [][]byte, lengthSize int) {
	if start := r; codec == "hevc" {
		return r.hevcUnits(), int(start.take(22)[21]&3) + 1
	}
	lengthSize = int(r.take(5)[4]&3) + 1
	for _, mask := range []byte{0x1f, 0xff} {
		for range r.take(1)[0] & mask {
			units = append(units, r.take(int(binary.BigEndian.Uint16(r.take(2)))))
		}
	}
	return units, lengthSize
}

// sideData finds any of ten bytes or more in a line of the framecrc muxer.
var sideData = regexp.MustCompile(`S=\d.*, +\d\d+(,|$)`)

// heedSideData forgets the parameter sets when a container such as FLV has brought new ones, which ffmpeg gives only to its decoder.
func (p *parts) heedSideData(line string) {
	if p.record != nil && sideData.MatchString(line) {
		p.checker = intact.Checker{}
	}
}

// cut says that the packet which is being read lacks a part.
func (d *decoder) cut(why doubt) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.damage.Cut(int(d.packets.Load()) + 1)
	d.doubt = why
}
