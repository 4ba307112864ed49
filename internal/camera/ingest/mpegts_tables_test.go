package ingest

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

const firstVideo, firstTable = 0x100, 0x1000

// tsSection returns one with the right CRC.
func tsSection(table byte, number uint16, body ...uint16) []byte {
	s := binary.BigEndian.AppendUint16([]byte{table, 0xb0, byte(9 + 2*len(body))}, number)
	s = append(s, 0xc1, 0, 0)
	for _, word := range body {
		s = binary.BigEndian.AppendUint16(s, word)
	}
	sum := ^uint32(0)
	for bit := range 8 * len(s) {
		sum = sum<<1 ^ (sum>>31^uint32(s[bit/8]>>(7-bit%8)&1))*0x04c11db7
	}
	return binary.BigEndian.AppendUint32(s, sum)
}

// tsPMT lists H.264 with one descriptor, which may say that it is longer than it is.
func tsPMT(number, video uint16, descriptorLength byte) []byte {
	return tsSection(pmtTable, number, 0xe000|video, 0xf000, 0x1be0|video>>8, video<<8|0xf0, 0x03_05, uint16(descriptorLength)<<8)
}

func tablePacket(pid uint16, sections ...[]byte) []byte {
	p := slices.Concat([]byte{syncByte, 0x40 | byte(pid>>8), byte(pid), 0x30, 1, 0x80, 0}, slices.Concat(sections...))
	return append(p, bytes.Repeat([]byte{0xff}, tsPacket-len(p))...)
}

// twoCameras returns the packets of each picture of two videos, whose second is the larger, and the units of each.
func twoCameras(options string) (filmed [2][][]byte, units [2][]Unit) {
	for n, size := range []string{"96x64", "160x96"} {
		stream := encoded(fmt.Sprint(x264, options, " -s ", size, " -mpegts_start_pid ", firstVideo+n, " -omit_video_pes_length 0 -f mpegts"))
		units[n] = demuxed(stream)
		for p := range slices.Chunk(stream, tsPacket) {
			if int(pidAt(p[1:])) != firstVideo+n {
				continue
			} else if p[1]&0x40 != 0 {
				filmed[n] = append(filmed[n], nil)
			}
			filmed[n][len(filmed[n])-1] = append(filmed[n][len(filmed[n])-1], p...)
		}
	}
	return filmed, units
}

// readTS returns the units of a whole stream, and the losses that were told of.
func readTS(t *testing.T, stream []byte) (units []Unit, lost string) {
	s := testkit.Must(open(t.Context(), Config{Lost: func(why error) { lost += why.Error() }}, func(s *Stream) (func() error, error) {
		return func() error { return s.readMPEGTS(piecesOf(bytes.NewReader(stream))) }, nil
	}))
	u, err := s.Read()
	for ; err == nil; u, err = s.Read() {
		units = append(units, u)
	}
	if err != io.EOF {
		t.Error(err)
	}
	return units, lost
}

func TestTheFirstProgrammeWithVideoIsReadWholeWhateverItsTablesAreLike(t *testing.T) {
	filmed, units := twoCameras("")
	pat := func(entries ...uint16) []byte { return tablePacket(0, tsSection(patTable, 1, entries...)) }
	one, two := tsPMT(1, firstVideo, 1), tsPMT(2, firstVideo+1, 1)
	changed := func(s []byte, at int, by byte) []byte {
		s = bytes.Clone(s)
		s[at] ^= by
		return s
	}
	apart, together, alone := pat(1, firstTable, 2, firstTable+1), pat(1, firstTable, 2, firstTable), pat(1, firstTable)
	for rule, tc := range map[string]struct {
		tables func(n int) [][]byte
		want   int
	}{
		"the second's table comes first": {func(n int) [][]byte {
			return [][]byte{apart, [][]byte{tablePacket(firstTable+1, two), tablePacket(firstTable, one)}[n/3%2]}
		}, 0},
		"both tables have one PID": {func(n int) [][]byte { return [][]byte{together, tablePacket(firstTable, [][]byte{two, one}[n/3%2])} }, 0},
		"both are in one packet":   {func(int) [][]byte { return [][]byte{together, tablePacket(firstTable, two, one)} }, 0},
		"the first is only listed": {func(int) [][]byte { return [][]byte{apart, tablePacket(firstTable+1, two)} }, 1},
		"so, in a very short file": {func(n int) [][]byte { return [][]byte{apart, tablePacket(firstTable+1, two)}[:2-2*min(n, 1)] }, 1},
		"the first has no video": {func(int) [][]byte {
			return [][]byte{together, tablePacket(firstTable, two, tsSection(pmtTable, 1, 0xffff, 0xf000))}
		}, 1},
		"the network's comes first": {func(int) [][]byte { return [][]byte{pat(0, 16, 1, firstTable), tablePacket(firstTable, one)} }, 0},
		"its numbers disagree":      {func(int) [][]byte { return [][]byte{pat(7, firstTable), tablePacket(firstTable, one)} }, 0},
		"each CRC is wrong": {func(n int) [][]byte {
			return [][]byte{changed(alone, 20, 1), tablePacket(firstTable, changed(one, len(one)-1, byte(n+1)))}
		}, 0},
		"a descriptor is malformed": {func(int) [][]byte { return [][]byte{alone, tablePacket(firstTable, tsPMT(1, firstVideo, 99))} }, 0},
		"one copy is damaged": {func(n int) [][]byte {
			return [][]byte{alone, tablePacket(firstTable, changed(one, 14, map[int]byte{7: 1}[n]))}
		}, 0},
		"the next table is announced": {func(int) [][]byte {
			return [][]byte{alone, tablePacket(firstTable, one, changed(tsPMT(1, firstVideo+1, 1), 5, 1), changed(tsPMT(1, firstVideo+1, 1), 5, 1))}
		}, 0},
	} {
		var stream []byte
		for n := range pictures {
			stream = slices.Concat(stream, slices.Concat(tc.tables(n)...), filmed[0][n], filmed[1][n])
		}
		got, lost := readTS(t, stream)
		if !slices.EqualFunc(got, units[tc.want], func(a, b Unit) bool { return bytes.Equal(a.Data, b.Data) && a.Lost == b.Lost }) || lost != "" {
			t.Errorf("%s: it gives %s, and loses %q", rule, outline(got), lost)
		}
	}
}

func TestVideoWithNoTablesIsReadFromALaterKeyframeAndItsStartIsToldAsLost(t *testing.T) {
	filmed, units := twoCameras(" -vf setpts=5*PTS -r 5")
	got, lost := readTS(t, slices.Concat(filmed[0]...))
	if judge(t, "no tables", got, units[0]); len(got) != 20 || !strings.Contains(lost, "no table") {
		t.Errorf("it gives %s, and loses %q", outline(got), lost)
	}
	var both []byte
	for n := range pictures {
		both = slices.Concat(both, filmed[1][n], filmed[0][n])
	}
	if got, lost := readTS(t, both); got != nil || !strings.Contains(lost, "no table") {
		t.Errorf("of two videos it gives %s, and loses %q", outline(got), lost)
	}
}

func TestAJoinBetweenTablesThatAreSecondsApartWaitsForThem(t *testing.T) {
	filmed, _ := twoCameras("")
	tables := slices.Concat(tablePacket(0, tsSection(patTable, 1, 1, firstTable)), tablePacket(firstTable, tsPMT(1, firstVideo, 1)))
	if got, lost := readTS(t, slices.Concat(slices.Concat(filmed[0][:40]...), tables, slices.Concat(filmed[0][40:]...))); len(got) != pictures-40 || lost != "" {
		t.Errorf("it gives %s, and loses %q", outline(got), lost)
	}
}
