package ingest

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/asticode/go-astits"
)

// The video that is read is the first of the first programme in the PAT that has any, wherever the stream is joined.
// So a later programme's table settles nothing while an earlier one's is yet to come. That may never come, since many
// multiplexers list programmes that they have left out. Packets are held meanwhile, so that the wait costs none.

const (
	// It is given up after so many tables, pictures or bytes of the programme that waits. It is due every half second (ETSI TR 101 290).
	awaitedTables, awaitedPictures, awaitedBytes = 10, 60, 4 << 20
	mostProgrammes                               = 256
)

// programme is one that the PAT lists.
type programme struct {
	number, pid uint16
	table       *astits.PMTData // nil until it has come
	calls       uint16          // the number that it gives itself there
}

// programmes follows a stream's tables.
type programmes struct {
	readers map[uint16]*sectionReader // of the PAT, and of the PIDs that it names
	copies  lastCopies
	all     []*programme // in the PAT's order
	listing []*programme // of a PAT with several sections, so far
	chosen  *programme

	// While one with video waits for an earlier one's table: the packets of streams, and how many tables and pictures have come.
	waits            bool
	held             []byte
	tables, pictures int
}

func (p *programmes) isTable(pid uint16) bool { return pid == astits.PIDPAT || p.readers[pid] != nil }

// takePAT follows §2.4.4.3. It keeps what is known of the programmes that stay.
func (p *programmes) takePAT(s section) {
	if s.first() {
		p.listing = nil
	}
	for entry := range slices.Chunk(s.body(), 4) {
		if len(entry) < 4 || len(p.listing) == mostProgrammes {
			break
		}
		listed := &programme{number: binary.BigEndian.Uint16(entry), pid: pidAt(entry[2:])}
		if at := slices.IndexFunc(p.all, func(old *programme) bool { return old.number == listed.number && old.pid == listed.pid }); at >= 0 {
			listed = p.all[at]
		}
		p.listing = append(p.listing, listed)
	}
	if !s.last() {
		return
	}
	p.all = p.listing
	if len(p.all) > 1 { // number 0 names the network's table, though some encoders give it to their only programme
		p.all = slices.DeleteFunc(slices.Clone(p.all), func(listed *programme) bool { return listed.number == 0 })
	}
	before := p.readers
	p.readers = map[uint16]*sectionReader{astits.PIDPAT: before[astits.PIDPAT]}
	for _, listed := range p.all {
		p.readers[listed.pid] = cmp.Or(before[listed.pid], new(sectionReader))
	}
	if !slices.Contains(p.all, p.chosen) {
		p.chosen = nil
	}
}

// ownerOf returns the programme of a PMT, or nil. One that has its PID to itself may give itself another number than the PAT does.
func (p *programmes) ownerOf(pid, number uint16) *programme {
	var only *programme
	sharing := 0
	for _, listed := range p.all {
		if listed.pid == pid && listed.number == number {
			return listed
		} else if listed.pid == pid {
			only, sharing = listed, sharing+1
		}
	}
	if sharing == 1 && (only.table == nil || only.calls == number) {
		return only
	}
	return nil
}

// table takes the payload of a packet that may say where the video is.
func (d *demuxer) table(pid uint16, payload []byte, begins bool) (err error) {
	p := &d.programmes
	if p.readers == nil {
		p.readers, p.copies = map[uint16]*sectionReader{astits.PIDPAT: {}}, lastCopies{}
	}
	for _, s := range p.readers[pid].take(payload, begins) {
		isPAT := pid == astits.PIDPAT && s.table() == patTable
		if !isPAT && s.table() != pmtTable || !s.current() || !p.copies.believes(pid, s) {
			continue
		}
		if isPAT {
			p.takePAT(s)
		} else if owner := p.ownerOf(pid, s.number()); owner != nil {
			owner.table, owner.calls = streamsOf(s), s.number()
			err = cmp.Or(err, d.review(owner))
		}
	}
	return err
}

// review takes a programme whose table has come.
func (d *demuxer) review(owner *programme) (err error) {
	p := &d.programmes
	d.listed = true
	switch {
	case p.chosen == owner:
		err = d.choose(owner.table)
	case p.chosen == nil:
		if p.waits {
			p.tables++
		}
		err = d.chooseProgramme(p.tables >= awaitedTables*max(1, len(p.all)-1))
	}
	return err
}

// chooseProgramme takes the first with video, if no earlier one's table is awaited. Its error names a codec, if none has another.
func (d *demuxer) chooseProgramme(giveUp bool) (err error) {
	p, awaited := &d.programmes, false
	for _, listed := range p.all {
		if listed.table == nil {
			awaited = !giveUp
			continue
		}
		video, unsupported := d.videoOf(listed.table)
		if err = cmp.Or(err, unsupported); video == nil {
			continue
		}
		if p.waits = awaited; awaited {
			return nil
		}
		p.chosen = listed
		return cmp.Or(d.choose(listed.table), d.readHeld())
	}
	if p.waits = false; awaited {
		err = nil
	}
	return cmp.Or(err, d.readHeld())
}

// hold takes a stream's packet while a programme waits.
func (d *demuxer) hold(packet, payload []byte, begins bool) error {
	p := &d.programmes
	if p.held = append(p.held, packet...); begins && isVideoPES(payload) {
		p.pictures++
	}
	if p.pictures < awaitedPictures && len(p.held) < awaitedBytes {
		return nil
	}
	return d.stopWaiting()
}

// stopWaiting goes by the tables that have come.
func (d *demuxer) stopWaiting() error {
	if !d.programmes.waits {
		return nil
	}
	return d.chooseProgramme(true)
}

func (d *demuxer) readHeld() (err error) {
	p := &d.programmes
	held := p.held
	p.held, p.tables, p.pictures = nil, 0, 0
	for packet := range slices.Chunk(held, tsPacket) {
		err = cmp.Or(err, d.packet(packet))
	}
	return err
}

// videoOf returns a table's first video that can be read, or else an error if it has another.
func (d *demuxer) videoOf(table *astits.PMTData) (video *astits.PMTElementaryStream, err error) {
	for _, stream := range table.ElementaryStreams {
		if d.codecOf(stream.StreamType) != "" {
			return stream, nil
		}
		if stream.StreamType.IsVideo() {
			err = Unsupported(stream.StreamType.String())
		} else if slices.ContainsFunc(stream.ElementaryStreamDescriptors, namesAV1) { // whose PES packets pass for private data
			err = Unsupported("AV1 in MPEG-TS")
		}
	}
	return nil, err
}

func namesAV1(d *astits.Descriptor) bool {
	return d.Registration != nil && d.Registration.FormatIdentifier == binary.BigEndian.Uint32([]byte("AV01"))
}

// choose takes the table of the programme that is read.
func (d *demuxer) choose(table *astits.PMTData) error {
	video, err := d.videoOf(table)
	if video != nil {
		d.readVideo(video.ElementaryPID, d.codecOf(video.StreamType))
		d.klv.follow(table)
	}
	return err
}

func (d *demuxer) readVideo(pid uint16, codec Codec) {
	if d.setCodec(codec, nil); pid != d.video {
		d.leaveVideo()
	}
	if d.video = pid; d.stamper == nil {
		d.stamper = new(stamper)
	}
}

// untabledFor is how long a video must have come with no tables, which some multiplexers send only every few seconds.
const untabledFor = 5 * time.Second

// untabled follows the first video of a stream whose tables have not come.
type untabled struct {
	pid       uint16
	rivalled  bool // another video has come too, and only a table could say which is the first
	clock     unwrapper
	first     time.Duration
	keyframes int
	pictures  int
}

// takeUntabled takes the start of a video's PES packet. After so long, and two keyframes, a lone video is known by its own bytes, as it is to ffmpeg.
func (d *demuxer) takeUntabled(pid uint16, start []byte) {
	const fixed, hasPTS, size = 9, 0x80, 5
	u := &d.untabled
	u.pid = cmp.Or(u.pid, pid)
	u.rivalled = u.rivalled || pid != u.pid
	if pid != u.pid || len(start) < fixed+size || start[7]&hasPTS == 0 {
		return
	}
	stamp := u.clock.readStamp(start[fixed:])
	if u.pictures++; u.pictures == 1 {
		u.first = stamp
	} else if u.pictures > inARow {
		d.noteUnstarted(noTable)
	}
	start = start[min(fixed+int(start[fixed-1]), len(start)):]
	codec := bareCodec(start)
	if codec == "" || !hasFirstSet(codec, start) {
		return
	}
	if u.keyframes++; u.keyframes < 2 || stamp-u.first < untabledFor {
		return
	}
	if d.tell(noTable); !u.rivalled {
		d.readVideo(pid, codec)
	}
}

// hasFirstSet reports whether the start of a picture has the first of its codec's parameter sets.
func hasFirstSet(codec Codec, start []byte) bool {
	headers := map[Codec]string{H264: "\x27\x47\x67", H265: "\x40", MPEG2: "\xb3", MPEG4: "\xb0"}[codec]
	return slices.ContainsFunc([]byte(headers), func(header byte) bool { return bytes.Contains(start, append([]byte(startCode), header)) })
}
