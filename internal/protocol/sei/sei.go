// Package sei reads the supplemental messages of H.264.
package sei

import "github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

// RecoveryPoint returns the payload of that message, if a unit of H.264's SEI has one (H.264 §7.3.2.3.1).
func RecoveryPoint(unit []byte) []byte {
	const kind = 6
	messages := h264.EmulationPreventionRemove(unit[1:])
	number := func() (n int) {
		for more := true; more && len(messages) > 0; messages = messages[1:] {
			n, more = n+int(messages[0]), messages[0] == 0xff
		}
		return n
	}
	for len(messages) > 1 {
		is, size := number(), number()
		if size > len(messages) {
			break
		}
		if is == kind {
			return messages[:size]
		}
		messages = messages[size:]
	}
	return nil
}
