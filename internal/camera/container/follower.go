package container

import (
	"bytes"
	"time"
)

// Pause is the least that ends a burst.
const Pause = 20 * time.Millisecond

const (
	// judged is how many bytes show how an element or a stream begins.
	judged = 16
	// burstsOfProof in a row begin as a bare stream's do, with no sign of the container among them.
	burstsOfProof = 3
	// longestHeader bounds the wait for one, and longestMark is what a search must overlap by.
	longestHeader, longestMark = 64 << 10, 1 << 10
)

// Follower takes a stream from its first byte, by which all places are counted. The zero Follower is ready to use.
type Follower struct {
	// Lossy says that bytes may be missing, so that the chain can lead into a picture.
	Lossy bool

	chain     *chain
	signature string // its first bytes
	mp4       bool
	unknown   bool
	family    string // if it is unknown
	written   int64
	at        int64  // where the next element begins, or the search for one goes on
	rest      []byte // from there
	sure      int64  // where the last element began that nothing else could pass for
	guessed   int64  // and the last of any other
	astray    bool
	broke     int64 // the chain did, if it is astray

	bursts      int   // in a row that began as a bare stream's do
	burstsBegan int64 // or the other stream did, once that is proved
	burstsByte  byte  // the first of each
	headed      bool  // they began with another container's header, which is proof enough
	proved      bool
}

// Write takes the next bytes. A burst is one that follows a pause.
func (f *Follower) Write(data []byte, burst bool) {
	if f.proved || len(data) == 0 {
		return
	}
	if f.beginsAgain(data) || f.unknown && f.followsBare(data, burst) {
		f.proved, f.burstsBegan = true, f.written
		return
	}
	if f.unknown {
		f.written += int64(len(data))
		return
	}
	if f.chain != nil && BeginsContainer(data) && !begins(data, f.signature) {
		f.bursts, f.burstsBegan, f.headed = burstsOfProof, f.written, true
	} else if burst && f.chain != nil && !f.headed {
		f.count(data)
	}
	f.rest = append(f.rest, data[min(int64(len(data)), max(0, f.at-f.written)):]...)
	if f.written += int64(len(data)); f.chain == nil && len(f.rest) >= judged {
		f.chain, f.signature = chainOf(f.rest), string(f.rest[:4])
		f.unknown, f.family, f.mp4 = f.chain == nil, familyOf(f.rest), IsMP4(f.rest)
	}
	for f.chain != nil && !f.proved && (!f.astray || f.search()) && f.step() {
	}
	f.rest = bytes.Clone(f.rest)
	f.proved = f.proved || f.astray && f.bursts >= burstsOfProof
}

// beginsAgain reports whether some bytes begin with a header of the stream's own kind. FLV's reader finds
// those by itself, and one writer of MP4 may repeat its header between two boxes.
func (f *Follower) beginsAgain(data []byte) bool {
	if f.chain == nil || !BeginsContainer(data) || begins(data, "FLV") {
		return false
	}
	if IsMP4(data) {
		return f.mp4 && f.at > f.written
	}
	return begins(data, f.signature)
}

// followsBare reports whether some bytes begin another stream than one that has no chain.
func (f *Follower) followsBare(data []byte, burst bool) bool {
	other := familyOf(data)
	return BeginsContainer(data) || burst && (beginsMPEGTS(data) || f.family != "" && other != "" && other != f.family)
}

func (f *Follower) count(burst []byte) {
	if !beginsPicture(burst) && (burst[0] != syncByte || f.chain == &mpegts) {
		f.bursts = 0
	} else if f.bursts++; f.bursts == 1 || burst[0] != f.burstsByte {
		f.bursts, f.burstsBegan, f.burstsByte = 1, f.written, burst[0]
	}
}

// step passes an element, or finds that there is none. It reports whether it had bytes enough.
func (f *Follower) step() bool {
	if len(f.rest) < judged {
		return false
	}
	switch length, found := f.chain.element(f.rest, f.at == 0); {
	case found == unfinished && len(f.rest) < longestHeader:
		return false
	case found == certain:
		f.vouch()
		f.skip(length)
	case found == plausible:
		f.guessed = f.at
		f.skip(length)
	case f.at > 0 && !f.Lossy && BeginsStream(f.rest):
		ranIntoIt := f.bursts > 0 && (f.burstsBegan <= f.guessed || f.burstsByte == '-') // no packet begins as multipart does
		if f.proved = true; !ranIntoIt {
			f.burstsBegan = f.at
		}
	default:
		f.astray, f.broke = true, f.at
		f.skip(1)
	}
	return true
}

// search reports whether the container has been found again.
func (f *Follower) search() bool {
	at := f.chain.mark(f.rest)
	if f.astray = at < 0; f.astray {
		at = max(0, len(f.rest)-longestMark)
	}
	f.skip(int64(at))
	return !f.astray
}

// vouch takes an element, which shows that the one before was no accident.
func (f *Follower) vouch() {
	if f.burstsBegan <= f.sure {
		f.bursts, f.headed = 0, false
	}
	f.sure = f.at
}

func (f *Follower) skip(n int64) { f.at, f.rest = f.at+n, f.rest[min(n, int64(len(f.rest))):] }

// Another returns where another stream begins, if that is proved. Otherwise it returns the first place where one may yet prove to.
func (f *Follower) Another() (at int64, proved bool) {
	switch {
	case f.proved:
		return f.burstsBegan, true
	case f.unknown:
		return f.written, false
	case f.bursts > 0:
		return min(f.burstsBegan, f.at), false
	}
	return min(f.written, f.at), false
}

// Known reports whether the stream began as a container that can be followed.
func (f *Follower) Known() bool { return f.chain != nil }

// JoinMPEGTS says that the stream is that, though it may begin within a packet.
func (f *Follower) JoinMPEGTS() { f.chain, f.signature = &mpegts, string(rune(syncByte)) }

// Strayed returns how many bytes have come since its chain broke, if the container has not been found again.
func (f *Follower) Strayed() int64 {
	if !f.astray || f.proved {
		return 0
	}
	return f.written - f.broke
}
