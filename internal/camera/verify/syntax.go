package verify

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/steadycast/steadycast/internal/camera/intact"
)

// ReadWhole reports whether all of a codec's packets are read, to see that they lack no part.
func ReadWhole(codec string) bool { return codec == "h264" || codec == "hevc" || codec == "mjpeg" }

// NeedsDecoder reports whether a lost part shows in a codec's pictures only as they are decoded.
func NeedsDecoder(codec string) bool { return slices.Contains(toldByDecoder, codec) }

// toldByDecoder are the other codecs in which a lost part shows. ffmpeg counts the blocks of the first few, and the bytes of the rest.
// In VP8 or VP9 it decodes whatever is left, and says nothing.
var toldByDecoder = append(strings.Fields("mpeg1video mpeg2video mpeg4 h263 flv1 png"), uncompressed...)

var uncompressed = strings.Fields("rawvideo wrapped_avframe v210 ppm pgm pam bmp")

// neverInDatagrams are codecs that neither RTP nor MPEG-TS brings to ffmpeg, so no hop on their way loses a part.
var neverInDatagrams = strings.Fields("ffv1 huffyuv ffvhuff utvideo magicyuv prores dnxhd cfhd qtrle tiff targa dpx qoi gif r210 v308 v410")

// checkSyntax takes the next packet. A picture that nothing can prove whole is damaged.
func (f *follower) checkSyntax(d *Tracker, packet []byte, key bool) {
	switch {
	case d.Unchecked, slices.Contains(toldByDecoder, f.codec), slices.Contains(neverInDatagrams, f.codec):
	case f.parts.broken(f.codec, packet, key) || f.parts.checker.Tainted():
		d.cut(PartMissing)
	case key && !d.Lossless && !f.parts.checker.Read():
		d.cut(Unreadable)
	}
}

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

// skim takes the next packet, and has only its parameter sets read.
func (p *parts) skim(codec string, packet []byte, key bool) {
	except := func(isSlice func(header byte) bool) [][]byte {
		return slices.DeleteFunc(p.split(codec, packet, key), func(unit []byte) bool { return len(unit) == 0 || isSlice(unit[0]) })
	}
	switch codec {
	case "h264":
		p.checker.H264(except(func(header byte) bool { return header&0x1f <= 5 }))
	case "hevc":
		p.checker.H265(except(func(header byte) bool { return header>>1&0x3f < 32 }))
	}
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
		p.units = slices.AppendSeq(p.units, NALUnits(packet, p.lengthSize > 0))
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

// cut says that the packet which is being read lacks a part.
func (d *Tracker) cut(why Doubt) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.damage.Cut(int(d.Packets.Load()) + 1)
	d.doubt = why
}
