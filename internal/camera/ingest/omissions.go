package ingest

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Video that arrives and yields no unit is told to Config.Lost. What a link loses is not: the next unit says that.

// inARow is how many pictures may yield no unit before that cannot be put down to a join, or to a loss on the link.
const inARow = 30

// sideBySide is how often another stream must come between pictures that leave no gap for it, before the two are known to run together.
const sideBySide = 3

// mostUnsettled pictures of another stream may come before that is known.
const mostUnsettled = (sideBySide + 1) * inARow

// longestInterval is the most that a source is taken to leave between keyframes.
const longestInterval = 15 * time.Second

// omission is a kind of video that yields no unit.
type omission string

const (
	unknownFLV  omission = "are of a kind that neither FLV nor Enhanced RTMP defines"
	cutShortFLV omission = "are malformed in FLV or RTMP"
	encrypted   omission = "are encrypted or scrambled; turn that off at the source"
	interleaved omission = "use a form of RTP that is not read; set the source's packetization-mode to 1"
	otherType   omission = "have another RTP payload type than the video that was described"
	otherChan   omission = "came on an RTSP channel that was not set up"
	otherTrack  omission = "are of another track than the first, which has stopped"
	unnamedRTP  omission = "are RTP with no parameter sets that would name a codec; send H.264 or H.265, with those at each keyframe"
	otherStream omission = "are video in MPEG-TS, but not the first that its table lists as H.264, H.265, MPEG-2 or MPEG-4"
	noTable     omission = "are video in MPEG-TS that no table describes; have the source repeat its PAT and PMT every half second"
	noSets      omission = "came before any parameter sets or keyframe; have the source repeat those every second"
	tooLarge    omission = "make a picture of over 8 MB; lower the source's bitrate"
	unclosedEnd omission = "make a last picture that the end of its connection seems to have cut off, and that is left out"
	overrunSRT  omission = "came by SRT faster than this machine could read them"
	noPicture   omission = "make no whole picture"
)

// omissions counts one connection's. It tells of each kind as that is first met, and again with its count at the end.
type omissions struct {
	mu     sync.Mutex
	counts map[omission]int
	spare  bool // a further video has been told of
	// unsettled are pictures of another stream, which are lost unless that proves to run beside the video that is read.
	unsettled []omission
	// unstarted is why video has yielded no unit, if no unit has come since.
	unstarted atomic.Pointer[omission]
}

// ErrNotNeeded is the cause with which a caller ends a connection whose video another connection has brought.
var ErrNotNeeded = errors.New("another connection has its video")

// omit takes a packet of video that yields no unit.
func (s *Stream) omit(why omission) {
	o := &s.omissions
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.counts == nil {
		o.counts = map[omission]int{}
	}
	if o.counts[why]++; o.counts[why] == 1 {
		s.lost(fmt.Errorf("some of the source's packets %s", why))
	}
}

// putAside takes a picture of another stream, until it is known whether that is a further video. It returns how many wait so.
func (s *Stream) putAside(why omission) int {
	s.omissions.mu.Lock()
	defer s.omissions.mu.Unlock()
	s.omissions.unsettled = append(s.omissions.unsettled, why)
	return len(s.omissions.unsettled)
}

// loseUnsettled counts what has been put aside as lost.
func (s *Stream) loseUnsettled() {
	for _, why := range s.takeUnsettled(mostUnsettled) {
		s.omit(why)
	}
}

// takeUnsettled removes up to so many, from the last.
func (s *Stream) takeUnsettled(most int) (taken []omission) {
	o := &s.omissions
	o.mu.Lock()
	defer o.mu.Unlock()
	kept := max(0, len(o.unsettled)-most)
	o.unsettled, taken = o.unsettled[:kept:kept], o.unsettled[kept:]
	return taken
}

func (s *Stream) sumUpOmissions() {
	s.loseUnsettled()
	o := &s.omissions
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, why := range slices.Sorted(maps.Keys(o.counts)) {
		if n := o.counts[why]; n > 1 {
			s.lost(fmt.Errorf("at least %d of the source's packets %s", n, why))
		}
	}
}

// loseIfUnstarted takes why a connection has ended. Pictures before a first keyframe pass for a join only if that keyframe comes.
func (s *Stream) loseIfUnstarted(why error) {
	_, otherSource := errors.AsType[OtherSource](why)
	_, otherFormat := errors.AsType[OtherFormat](why)
	readElsewhere := otherSource || otherFormat || errors.Is(why, ErrNotNeeded)
	if omitted := s.omissions.unstarted.Load(); omitted != nil && !readElsewhere {
		s.lost(fmt.Errorf("the source's last packets %s", *omitted))
	}
}

// loseIfUnsupported takes why a connection has ended.
func (s *Stream) loseIfUnsupported(why error) {
	if codec, is := errors.AsType[Unsupported](why); is {
		s.lost(codec)
	}
}

// passOver says that the source has a further video, beside the one that is read.
func (s *Stream) passOver() {
	o := &s.omissions
	o.mu.Lock()
	defer o.mu.Unlock()
	if !o.spare && s.config.Spare != nil {
		s.config.Spare()
	}
	o.spare = true
}

// assembler returns one whose units and omissions are the stream's.
func (s *Stream) assembler() assembler {
	return assembler{emit: s.emit, stream: s, unstarted: &s.omissions.unstarted}
}

// noteUnstarted takes video that has yielded no unit, and that is no loss if a unit follows.
func (a *assembler) noteUnstarted(why omission) {
	if a.unstarted != nil {
		a.unstarted.Store(&why)
	}
}

// omit takes a packet that yields no unit, and on which later pictures may be built.
func (a *assembler) omit(why omission) {
	a.lose()
	a.tell(why)
}

func (a *assembler) tell(why omission) {
	if a.stream != nil {
		a.stream.omit(why)
	} else {
		a.noteUnstarted(why)
	}
}

// stray takes the start of a picture that is not of the video which is read. Beside that it is a further video, and in its place it is lost.
func (a *assembler) stray(why omission) {
	if a.strays++; a.stream == nil || a.turns >= sideBySide {
		return
	}
	if a.stream.putAside(why) >= mostUnsettled || a.strays >= inARow {
		a.stream.loseUnsettled()
	}
}

// resume takes the timestamp that starts a picture of the video that is read. If that video has paused for the strays, they came in its place.
func (a *assembler) resume(dts time.Duration) {
	if a.barren > 0 && !a.begun {
		a.noteUnstarted(noPicture)
	}
	if a.barren++; a.barren > inARow {
		a.tell(noPicture)
	}
	step := (dts - a.unit.DTS).Abs()
	spare, beside := a.strays, step <= a.lastStep*3/2
	a.strays, a.lastStep = 0, step
	if spare == 0 || !beside || a.stream == nil {
		return
	}
	if a.turns++; a.turns == sideBySide {
		spare = mostUnsettled
	}
	a.stream.takeUnsettled(spare)
	a.passOver()
}

func (a *assembler) passOver() {
	if a.stream != nil {
		a.stream.passOver()
	}
}
