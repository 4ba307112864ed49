package ingest

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/asticode/go-astits"
)

// Sections are those of ISO/IEC 13818-1. Pictures are read by neither astits nor mediacommon,
// since they drop a damaged one without a word, and mediacommon waits for sound that may never come.

const (
	tsPacket, syncByte = 188, 0x47
	// hintLasts is for how many pictures a gap in the timestamps is a loss, once another stream has had one.
	hintLasts = 8
	// packetsOfProof is how many in a row show that a stream is MPEG-TS.
	packetsOfProof = 5
)

var streamTypes = map[astits.StreamType]Codec{
	astits.StreamTypeH264Video: H264, astits.StreamTypeH265Video: H265,
	astits.StreamTypeMPEG1Video: MPEG2, astits.StreamTypeMPEG2Video: MPEG2, astits.StreamTypeMPEG4Video: MPEG4,
}

// demuxer finds the first video in MPEG-TS, however its bytes are cut up.
type demuxer struct {
	assembler
	klv        tsKLV
	unfinished map[uint16][]byte // KLV packets, by PID
	rest       []byte            // of a packet that is yet to be completed
	counts     [1 << 13]uint8    // the next of each PID, with a high bit once it is known
	firstCount uint8             // of the video, since its count was last not known
	last       [tsPacket]byte    // of the video

	programmes      programmes
	untabled        untabled
	listed          bool   // some programme's table has come
	video           uint16 // its PID
	header          []byte // of a PES packet, while it is incomplete
	inHeader, inPES bool
	left            int  // of its bytes, if it says
	decrypted       bool // its reader has the key of SAMPLE-AES
	atSeam          bool // a playlist's segment has ended with a whole picture, and no video has come since
	clock           unwrapper
	dts, step       time.Duration
	// A count has four bits, and misses one loss in sixteen. But a dropout skips other streams' too, and leaves a gap in
	// the timestamps. These say for how many more pictures each of the two would confirm the other.
	hinted, gapped int
}

// isMPEGTS reports whether some bytes have more packets in a row than any other format has by chance.
func isMPEGTS(data []byte) bool {
	for at := range len(data) - (packetsOfProof-1)*tsPacket {
		if aligned(data[at:], packetsOfProof) {
			return true
		}
	}
	return false
}

// aligned reports whether so many packets begin where they should, as far as the bytes go.
func aligned(data []byte, packets int) bool {
	for at := 0; at < min(len(data), packets*tsPacket); at += tsPacket {
		if data[at] != syncByte {
			return false
		}
	}
	return true
}

// write takes the next bytes.
func (d *demuxer) write(data []byte) error {
	spliced := len(d.rest) > 0
	for d.rest = append(d.rest, data...); len(d.rest) > 0; {
		// A packet that two datagrams share, or that was found by a search, needs those after it to vouch for it.
		if d.rest[0] != syncByte || spliced && !aligned(d.rest, 3) {
			d.rest, spliced = d.rest[1:], true
			d.hint()
			continue
		}
		if len(d.rest) < tsPacket {
			break
		}
		if err := d.packet(d.rest[:tsPacket]); err != nil {
			return err
		}
		d.rest, spliced = d.rest[tsPacket:], false
	}
	return nil
}

// interrupt says that the link has lost some bytes here.
func (d *demuxer) interrupt() {
	d.rest = nil
	d.losePES()
}

func (d *demuxer) losePES() {
	d.inHeader, d.inPES = false, false
	d.lose()
}

func (d *demuxer) hint() {
	if d.hinted = hintLasts; d.gapped > 0 {
		d.lost, d.gapped = true, 0
	}
}

// packet follows §2.4.3.2.
func (d *demuxer) packet(p []byte) error {
	const damaged, begins, adapted, hasPayload, restarts, stuffing, known = 0x80, 0x40, 0x20, 0x10, 0x80, 0x1fff, 0x80
	const scrambled = 0xc0
	pid, count, payload := binary.BigEndian.Uint16(p[1:])&0x1fff, p[3]&0xf, p[4:]
	var adaptation []byte
	if p[3]&adapted != 0 {
		end := min(1+int(payload[0]), len(payload))
		adaptation, payload = payload[1:end], payload[end:]
	}
	isTable, starts := d.programmes.isTable(pid), p[1]&begins != 0
	if d.programmes.waits && !isTable {
		return d.hold(p, payload, starts)
	}
	if len(adaptation) > 0 && adaptation[0]&restarts != 0 {
		d.counts[pid] = 0
	}
	if starts && !d.listed && d.codec == "" && isVideoPES(payload) { // after a join, the tables are yet to come
		d.takeUntabled(pid, payload)
	}
	isVideo := pid == d.video && d.codec != ""
	if pid == stuffing || p[3]&hasPayload == 0 || isVideo && [tsPacket]byte(p) == d.last { // one may be sent twice
		return nil
	}
	skipped := d.counts[pid] != 0 && d.counts[pid] != known|count
	if isVideo && d.counts[pid] == 0 {
		d.firstCount = count
	}
	d.counts[pid] = known | (count+1)&0xf
	if !isVideo {
		if skipped {
			d.hint()
		}
		if starts && d.listed && isVideoPES(payload) {
			d.stray(otherStream)
		}
		if d.takeKLV(pid, starts, p); !isTable || p[1]&damaged != 0 {
			return nil
		}
		return d.table(pid, payload, starts)
	}
	d.atSeam = false
	if d.last = [tsPacket]byte(p); skipped || p[1]&damaged != 0 {
		d.losePES()
	}
	if p[1]&damaged == 0 && p[3]&scrambled != 0 {
		d.losePES()
		d.tell(encrypted)
	} else if p[1]&damaged == 0 {
		d.pes(payload, starts, p[3]&adapted != 0 && padded(adaptation))
	}
	return nil
}

// isVideoPES takes the start of a PES packet. Its own header says whether it is video, whatever the tables do.
func isVideoPES(start []byte) bool {
	const videoStreams, streamMask = 0xe0, 0xf0
	return len(start) > len(startCode) && bytes.HasPrefix(start, []byte(startCode)) && start[len(startCode)]&streamMask == videoStreams
}

// padded reports whether an adaptation field fills up its packet, as that which ends a PES packet must (§2.4.3.5).
func padded(adaptation []byte) bool {
	const hasPCR, hasOthers, pcr = 0x10, 0x0f, 6
	switch {
	case len(adaptation) == 0 || adaptation[0] == 0:
		return true
	case adaptation[0]&hasOthers != 0:
		return false
	case adaptation[0]&hasPCR != 0:
		return len(adaptation) > 1+pcr
	}
	return len(adaptation) > 1
}

// leaveVideo is for a change of PID. Between two whole segments that loses nothing, if the new video begins with a keyframe.
func (d *demuxer) leaveVideo() {
	if !d.atSeam {
		d.losePES()
		return
	}
	d.inPES, d.released, d.needsKey = false, false, true
}

// pes takes a payload of the video (§2.4.3.6).
func (d *demuxer) pes(payload []byte, begins, padded bool) {
	const fixed, lengthEnds, nearlyFull = 9, 6, 65_000
	if begins {
		if d.inHeader || d.inPES && d.left > 0 {
			d.lose()
		}
		d.header, d.inHeader, d.inPES = d.header[:0], true, false
	} else if d.inPES {
		d.goesOn()
	}
	if d.inHeader {
		if d.header = append(d.header, payload...); len(d.header) < fixed || len(d.header) < fixed+int(d.header[fixed-1]) {
			return
		}
		if !bytes.HasPrefix(d.header, []byte(startCode)) {
			d.losePES()
			return
		}
		end := fixed + int(d.header[fixed-1])
		payload, d.inHeader, d.inPES = d.header[end:], false, true
		d.left = int(binary.BigEndian.Uint16(d.header[4:])) + lengthEnds - end
		d.stamp(d.header[7]>>6, d.header[fixed:end], payload)
	}
	if !d.inPES {
		return
	}
	d.add(payload)
	// A picture that is too long for one PES packet goes on in the next.
	if d.left -= len(payload); binary.BigEndian.Uint16(d.header[4:]) < nearlyFull && (d.left == 0 || d.left < 0 && padded) {
		d.mark()
	}
}

// readStamp takes the five bytes of a PES packet's timestamp.
func (u *unwrapper) readStamp(f []byte) time.Duration {
	const width = 33
	return fromTicks(u.unwrap(int64(f[0]>>1&7)<<30|int64(binary.BigEndian.Uint16(f[1:])>>1)<<15|int64(binary.BigEndian.Uint16(f[3:])>>1), width))
}

// stamp takes a PES packet's timestamps, and the start of its video.
func (d *demuxer) stamp(has byte, fields, start []byte) {
	const pts, both, size = 2, 3, 5
	read := d.clock.readStamp
	var u Unit
	switch {
	case has == both && len(fields) >= 2*size:
		u.PTS, u.DTS = read(fields), read(fields[size:])
	case has == pts && len(fields) >= size:
		u.PTS = read(fields)
		u.DTS = u.PTS
	case bytes.HasPrefix(bytes.TrimPrefix(start, []byte{0}), []byte(startCode)) || bytes.HasPrefix(start, []byte(startCode)):
		d.beginUnstamped(start)
		return
	default:
		d.goesOn()
		return
	}
	if d.begin(u); u.DTS == d.dts || d.stamper.sparse { // whose steps say nothing of a loss
		return
	}
	step := u.DTS - d.dts
	if gap := d.step > 0 && (step < 0 || step > d.step*3/2); gap && d.hinted > 0 {
		d.lost = true
	} else if gap && step > 0 && !d.lost {
		d.gapped = hintLasts
	}
	if d.dts, d.hinted, d.gapped = u.DTS, max(d.hinted-1, 0), max(d.gapped-1, 0); step > 0 {
		d.step = step
	}
}
