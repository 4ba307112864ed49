package tap

import (
	"slices"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

// videoPTS returns the low 32 bits of the timestamp of the first picture that begins in some MPEG-TS (ISO/IEC 13818-1 §2.4.3.6).
func videoPTS(packets []byte) (pts media.Timestamp, ok bool) {
	const size, begins, adapted, hasPTS = 188, 0x40, 0x20, 0x80
	for packet := range slices.Chunk(packets, size) {
		if len(packet) < size || packet[1]&begins == 0 {
			continue
		}
		pes := packet[4:]
		if packet[3]&adapted != 0 {
			pes = pes[min(1+int(pes[0]), len(pes)):]
		}
		if len(pes) >= 14 && string(pes[:3]) == "\x00\x00\x01" && pes[3]&0xf0 == 0xe0 && pes[7]&hasPTS != 0 {
			return media.Timestamp(uint32(pes[9]>>1)<<30 | uint32(pes[10])<<22 | uint32(pes[11]>>1)<<15 | uint32(pes[12])<<7 | uint32(pes[13]>>1)), true
		}
	}
	return 0, false
}
