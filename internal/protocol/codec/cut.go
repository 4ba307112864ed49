package codec

import "github.com/steadycast/steadycast/internal/protocol/media"

// Cut returns payloads that say what one does, each of at most limit bytes if that
// is at least two thirds of it. It returns none for a kind that cannot be cut.
func Cut(c media.Codec, payload []byte, limit int) (parts [][]byte) {
	if len(payload) <= limit {
		return [][]byte{payload}
	}
	halves := func(first, second, body []byte) [][]byte {
		return [][]byte{append(first, body[:len(body)/2]...), append(second, body[len(body)/2:]...)}
	}
	if c != media.H264 {
		v, err := inspectVP8(payload)
		if err != nil {
			return nil
		}
		descriptor := payload[0] &^ vp8Extended
		return halves([]byte{descriptor}, []byte{descriptor &^ vp8Start}, payload[v.size:])
	}
	switch kind, indicator := payload[0]&nalType, payload[0]&^nalType|nalFUA; {
	case kind == nalFUA:
		return halves([]byte{indicator, payload[1] &^ fuEnd}, []byte{indicator, payload[1] &^ fuStart}, payload[2:])
	case kind < nalSTAPA:
		return halves([]byte{indicator, kind | fuStart}, []byte{indicator, kind | fuEnd}, payload[1:])
	case kind == nalSTAPA:
		// Its units stay together, as far as they fit, or tiny ones would make hundreds of packets.
		var packet []byte
		for unit := range wholeUnits(payload) {
			if unit[0]&nalType >= nalSTAPA {
				return nil
			}
			if packet != nil && len(packet)+2+len(unit) > limit {
				parts, packet = append(parts, packet), nil
			}
			if 3+len(unit) > limit {
				parts = append(parts, Cut(c, unit, limit)...)
				continue
			}
			if packet == nil {
				packet = []byte{payload[0]}
			}
			packet = append(append(packet, byte(len(unit)>>8), byte(len(unit))), unit...)
		}
		if packet != nil {
			parts = append(parts, packet)
		}
	}
	return parts
}
