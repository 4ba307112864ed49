package telemetry

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"math"
	"slices"
	"strings"
	"time"
)

// datalinkKey begins a packet of the UAS Datalink Local Set (MISB ST 0601).
const datalinkKey = "\x06\x0e\x2b\x34\x02\x0b\x01\x01\x0e\x01\x03\x01\x01\x00\x00\x00"

// item is one of that set's.
type item struct {
	tag  uint64
	name string
	read func([]byte) any // nil if the value is not known
}

// items are those that say where the camera was, and what it looked at.
var items = [...]item{
	{13, "latitude", signed(4, 90, 7)},
	{14, "longitude", signed(4, 180, 7)},
	{15, "altitude_m", unsigned(2, -900, 19_000, 1)},
	{75, "ellipsoid_height_m", unsigned(2, -900, 19_000, 1)},
	{5, "heading_deg", unsigned(2, 0, 360, 1)},
	{6, "pitch_deg", signed(2, 20, 1)},
	{7, "roll_deg", signed(2, 50, 1)},
	{18, "pan_deg", unsigned(4, 0, 360, 1)},
	{19, "tilt_deg", signed(4, 180, 1)},
	{16, "fov_deg", unsigned(2, 0, 180, 1)},
	{21, "range_m", unsigned(4, 0, 5_000_000, 1)},
	{23, "centre_latitude", signed(4, 90, 7)},
	{24, "centre_longitude", signed(4, 180, 7)},
	{25, "centre_altitude_m", unsigned(2, -900, 19_000, 1)},
	{2, "time", microseconds},
	{3, "mission", text},
}

func integer(value []byte) (n uint64) {
	for _, b := range value {
		n = n<<8 | uint64(b)
	}
	return n
}

func round(x float64, digits int) float64 {
	return math.Round(x*math.Pow10(digits))/math.Pow10(digits) + 0
} // -0 + 0 is 0

// unsigned reads an integer of so many bytes that spans a range.
func unsigned(size int, least, most float64, digits int) func([]byte) any {
	return func(value []byte) any {
		if len(value) != size {
			return nil
		}
		return round(least+float64(integer(value))*(most-least)/float64(uint64(1)<<(8*size)-1), digits)
	}
}

// signed reads one that spans as much on either side of zero. Its lowest value stands for an error.
func signed(size int, most float64, digits int) func([]byte) any {
	return func(value []byte) any {
		half, unused := int64(1)<<(8*size-1), 64-8*size
		n := int64(integer(value)) << unused >> unused
		if len(value) != size || n == -half {
			return nil
		}
		return round(float64(n)*most/float64(half-1), digits)
	}
}

func microseconds(value []byte) any {
	at := time.UnixMicro(int64(integer(value))).UTC()
	if len(value) != 8 || at.Year() < 1970 || at.Year() > 9999 {
		return nil
	}
	return at.Format("2006-01-02T15:04:05.000Z")
}

// text reads ISO 646. What would take too many bytes of each keyframe is cut short, and shows that it is.
func text(value []byte) any {
	const longest = 40
	printable := strings.Map(func(r rune) rune {
		if r < ' ' || r > '~' {
			return '?'
		}
		return r
	}, string(bytes.TrimRight(value, "\x00")))
	if len(printable) > longest {
		return printable[:longest] + "…"
	} else if printable == "" {
		return nil
	}
	return printable
}

// cutValue splits off a value that follows its length, in BER.
func cutValue(data []byte) (value, rest []byte, ok bool) {
	const long = 0x80
	if len(data) == 0 {
		return nil, nil, false
	}
	length, data := uint64(data[0]), data[1:]
	if size := length - long; length >= long {
		if size == 0 || size > 8 || size > uint64(len(data)) {
			return nil, nil, false
		}
		length, data = integer(data[:size]), data[size:]
	}
	if length > uint64(len(data)) {
		return nil, nil, false
	}
	return data[:length], data[length:], true
}

// Whole returns how many bytes of some KLV are whole packets.
func Whole(klv []byte) (n int) {
	for len(klv)-n > len(datalinkKey) {
		_, rest, ok := cutValue(klv[n+len(datalinkKey):])
		if !ok {
			break
		}
		n = len(klv) - len(rest)
	}
	return n
}

// HasDatalink reports whether some KLV has a packet of ST 0601, whole or not.
func HasDatalink(klv []byte) bool { return bytes.Contains(klv, []byte(datalinkKey)) }

// cutTag splits off a tag, in BER-OID.
func cutTag(data []byte) (tag uint64, rest []byte) {
	const more = 0x80
	for i, b := range data {
		if tag = tag<<7 | uint64(b&^more); b < more {
			return tag, data[i+1:]
		}
	}
	return 0, nil
}

// checks reports whether a packet ends in its checksum, which is the sum of all 16-bit words before.
func checks(packet []byte) bool {
	var sum uint16
	end := len(packet) - 2
	for i, b := range packet[:end] {
		sum += uint16(b) << (8 * (1 - i%2))
	}
	return bytes.HasSuffix(packet[:end], []byte{1, 2}) && sum == binary.BigEndian.Uint16(packet[end:])
}

// datalink follows a stream of packets. A sender may leave out what has not changed, but so may one whose receiver has failed,
// so a value is dropped unless it is repeatedWithin.
type datalink struct {
	known [len(items)]struct {
		value any
		told  time.Time
		of    any  // the time in the packet that told it, if that had one
		live  bool // it is known to be no old repeat
	}
	lately  []timedSet // that were news, with times near the last
	movedOn *int64     // the time of the last packet to renew a value
	// What the sender last said is to be added to its time, to give UTC.
	leapSeconds, correctionMicros int64
}

// timedSet is what one packet said.
type timedSet struct {
	micros int64
	values [len(items)]any
}

// returnsTo takes a packet that differs from what is known, and reports whether it only goes back to an earlier one, as when several are repeated in turn.
// Under a time that stands still, a value may truly return.
func (d *datalink) returnsTo(set timedSet) bool {
	const most = 64
	if slices.Contains(d.lately, set) {
		return set.micros != d.lately[len(d.lately)-1].micros
	}
	d.lately = slices.DeleteFunc(append(d.lately[max(0, len(d.lately)-most):], set), func(s timedSet) bool {
		return max(s.micros-set.micros, set.micros-s.micros) > repeatedWithin.Microseconds()
	})
	return false
}

const repeatedWithin = 1250 * time.Millisecond

// take reads some KLV, and returns false unless that has news, in a whole packet with its checksum right.
func (d *datalink) take(now time.Time, klv []byte) (found bool) {
	for len(klv) > len(datalinkKey) {
		set, rest, ok := cutValue(klv[len(datalinkKey):])
		if ok && bytes.HasPrefix(klv, []byte(datalinkKey)) && checks(klv[:len(klv)-len(rest)]) {
			found = d.takeSet(now, set) || found
		}
		klv = rest
	}
	return found
}

// takeSet passes over one whose values have all come before with its time, since an encoder may go on repeating what it last heard.
func (d *datalink) takeSet(now time.Time, set []byte) (news bool) {
	const timeTag, leapTag, correctionTag = 2, 136, 137
	values := map[uint64][]byte{}
	for len(set) > 0 {
		tag, rest := cutTag(set)
		values[tag], set, _ = cutValue(rest)
	}
	for tag, term := range map[uint64]*int64{leapTag: &d.leapSeconds, correctionTag: &d.correctionMicros} {
		if unused := 64 - 8*len(values[tag]); unused >= 0 && unused < 64 {
			*term = int64(integer(values[tag])) << unused >> unused
		}
	}
	if stamp := values[timeTag]; len(stamp) == 8 {
		values[timeTag] = binary.BigEndian.AppendUint64(nil, integer(stamp)+uint64(d.leapSeconds*1e6+d.correctionMicros))
	}
	of := microseconds(values[timeTag])
	var echoed, changed bool // some value has come before with this time, or is another now
	var renews bool          // one that this connection has told before has another time, or is another
	next, said := d.known, timedSet{micros: int64(integer(values[timeTag]))}
	for i, item := range items {
		if value, ok := values[item.tag]; ok {
			next[i].value, next[i].told, next[i].of = item.read(value), now, of
			if said.values[i] = next[i].value; item.tag != timeTag {
				echoed, changed = echoed || of == d.known[i].of, changed || next[i].value != d.known[i].value
				earlier := !d.known[i].told.IsZero() && d.known[i].told.Before(now)
				renews = renews || earlier && (of != d.known[i].of || next[i].value != d.known[i].value)
			}
			news = news || of == nil || of != d.known[i].of || next[i].value != d.known[i].value
		}
	}
	sameMoment := len(d.lately) > 0 && d.lately[len(d.lately)-1].micros == said.micros // as the last packet, with which it may share a tag
	if news = news && (of == nil || (changed || !echoed || sameMoment) && !d.returnsTo(said)); !news {
		return false
	}
	live := of == nil || d.isLive(said.micros, renews && (changed || !sameMoment))
	for i, item := range items {
		if _, ok := values[item.tag]; ok {
			next[i].live = live
		}
	}
	d.known = next
	return true
}

// isLive takes the time of a packet that is news, and whether it renews a value. It reports whether the packet can be no old repeat.
// A connection's first may be one, and so may any from before the sender was seen to move on.
func (d *datalink) isLive(micros int64, renews bool) bool {
	if renews {
		d.movedOn = &micros
	}
	return d.movedOn != nil && micros >= *d.movedOn-repeatedWithin.Microseconds()
}

// json returns the values that are known, and how long ago the oldest of them was told.
func (d *datalink) json(now time.Time) (_ string, carried time.Duration) {
	var pairs []string
	for i, known := range d.known {
		if known.value != nil && known.live && now.Sub(known.told) <= repeatedWithin {
			carried = max(carried, now.Sub(known.told))
			var value strings.Builder
			encoder := json.NewEncoder(&value)
			encoder.SetEscapeHTML(false)
			encoder.Encode(known.value) // a finite number or a string
			pairs = append(pairs, `"`+items[i].name+`":`+strings.TrimSpace(value.String()))
		}
	}
	return "{" + strings.Join(pairs, ",") + "}", carried
}

// beside returns one object of KLV's values and those that were posted. Where both have a name, KLV's gets a prefix.
func beside(klv, posted string) string {
	const prefix = "klv_"
	var taken map[string]json.RawMessage
	json.Unmarshal([]byte(posted), &taken) // it has been checked
	for _, item := range items {
		for name := item.name; taken[name] != nil; name = prefix + name {
			klv = strings.Replace(klv, `"`+name+`":`, `"`+prefix+name+`":`, 1)
		}
	}
	return klv[:len(klv)-1] + "," + posted[1:]
}
