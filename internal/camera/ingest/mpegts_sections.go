package ingest

import (
	"bytes"
	"encoding/binary"

	"github.com/asticode/go-astits"
)

// The tables are parsed here, since astits refuses some that ffmpeg reads, as for a wrong CRC or one malformed descriptor.

const (
	patTable, pmtTable = 0, 2
	// A section has so many bytes up to its length, up to its body, and after that (§2.4.4.3).
	sectionLead, sectionHeader, crcSize = 3, 8, 4
)

// section is one of a table, from its table_id to its CRC.
type section []byte

func (s section) table() uint8   { return s[0] }
func (s section) number() uint16 { return binary.BigEndian.Uint16(s[3:]) } // a PMT's program_number
func (s section) current() bool  { return s[5]&1 != 0 }
func (s section) first() bool    { return s[6] == 0 }
func (s section) last() bool     { return s[6] >= s[7] }
func (s section) body() []byte   { return s[sectionHeader : len(s)-crcSize] }

// intact checks its CRC (Annex A), whose bits go the other way than those of hash/crc32.
func (s section) intact() bool {
	const polynomial = 0x04c11db7
	sum := ^uint32(0)
	for _, b := range s {
		sum ^= uint32(b) << 24
		for range 8 {
			sum = sum<<1 ^ sum>>31*polynomial
		}
	}
	return sum == 0
}

// sectionReader joins the payloads of one PID's packets.
type sectionReader struct {
	begun bool
	rest  []byte
}

// take returns the sections that a payload completes.
func (r *sectionReader) take(payload []byte, begins bool) (whole []section) {
	if begins && len(payload) > 0 {
		pointer := min(1+int(payload[0]), len(payload))
		whole = r.take(payload[1:pointer], false)
		r.begun, r.rest, payload = true, nil, payload[pointer:]
	}
	if !r.begun {
		return whole
	}
	const stuffing = 0xff
	for r.rest = append(r.rest, payload...); len(r.rest) >= sectionLead && r.rest[0] != stuffing; {
		size := sectionLead + int(binary.BigEndian.Uint16(r.rest[1:])&0xfff)
		if size > len(r.rest) {
			return whole
		}
		if size >= sectionHeader+crcSize {
			whole = append(whole, r.rest[:size])
		}
		r.rest = r.rest[size:]
	}
	r.begun = len(r.rest) > 0 && r.rest[0] != stuffing
	return whole
}

// lastCopies has each table's last section but for its CRC, by its PID and its number.
type lastCopies map[[2]uint16][]byte

// believes takes a section. One with a wrong CRC is believed if there is no other, or if it comes twice, as damage does not.
func (c lastCopies) believes(pid uint16, s section) bool {
	const most = 1024
	name, content := [2]uint16{pid, s.number()}, s[:len(s)-crcSize]
	last, had := c[name]
	if len(c) == most && !had {
		clear(c)
	}
	c[name] = content
	return !had || bytes.Equal(last, content) || s.intact()
}

// streamsOf reads a PMT (§2.4.4.8) as far as it makes sense. Only registration descriptors are told from the rest.
func streamsOf(s section) *astits.PMTData {
	const registration = 5
	table := new(astits.PMTData)
	_, rest := cutCounted(s.body(), 2)
	for len(rest) >= 5 {
		stream := &astits.PMTElementaryStream{StreamType: astits.StreamType(rest[0]), ElementaryPID: pidAt(rest[1:])}
		var described []byte
		for described, rest = cutCounted(rest, 3); len(described) >= 2; {
			end := min(2+int(described[1]), len(described))
			d := &astits.Descriptor{Tag: described[0], Unknown: &astits.DescriptorUnknown{Content: described[2:end]}}
			if d.Tag == registration && end >= 6 {
				d.Registration = &astits.DescriptorRegistration{FormatIdentifier: binary.BigEndian.Uint32(described[2:])}
			}
			stream.ElementaryStreamDescriptors, described = append(stream.ElementaryStreamDescriptors, d), described[end:]
		}
		table.ElementaryStreams = append(table.ElementaryStreams, stream)
	}
	return table
}

// cutCounted takes bytes that have a length of twelve bits at some place. It returns those that it counts, and the rest.
func cutCounted(data []byte, at int) (counted, rest []byte) {
	if len(data) < at+2 {
		return nil, nil
	}
	end := min(at+2+int(binary.BigEndian.Uint16(data[at:])&0xfff), len(data))
	return data[at+2 : end], data[end:]
}

func pidAt(field []byte) uint16 { return binary.BigEndian.Uint16(field) & 0x1fff }
