package codec

// The first two bytes of a VP8 payload descriptor (RFC 7741 §4.2).
const (
	vp8Extended  = 0x80
	vp8Start     = 0x10
	vp8Partition = 0x07

	vp8PictureID = 0x80
	vp8TL0Index  = 0x40
	vp8TIDOrKey  = 0x30
	vp8LongID    = 0x80 // in the picture ID itself

	vp8Interframe = 0x01 // in the frame's first byte (RFC 6386 §9.1)
)

type vp8Descriptor struct {
	size            int
	first, keyframe bool
}

func inspectVP8(payload []byte) (vp8Descriptor, error) {
	size := 1
	if len(payload) > 2 && payload[0]&vp8Extended != 0 {
		size++
		if payload[1]&vp8PictureID != 0 {
			size++
			if payload[2]&vp8LongID != 0 {
				size++
			}
		}
		if payload[1]&vp8TL0Index != 0 {
			size++
		}
		if payload[1]&vp8TIDOrKey != 0 {
			size++
		}
	}
	if len(payload) <= size || size == 1 && payload[0]&vp8Extended != 0 {
		return vp8Descriptor{}, ErrMalformed
	}
	first := payload[0]&(vp8Start|vp8Partition) == vp8Start
	return vp8Descriptor{size: size, first: first, keyframe: first && payload[size]&vp8Interframe == 0}, nil
}

// trim cuts the descriptor to one byte, in place. Each layer counts its own
// picture IDs, and a browser stalls when they jump; with none, it goes by
// sequence numbers.
func (v vp8Descriptor) trim(payload []byte) []byte {
	payload[v.size-1] = payload[0] &^ vp8Extended
	return payload[v.size-1:]
}

func (s *Splitter) splitVP8(frame []byte, flush func(last bool)) {
	for rest, descriptor := frame, byte(vp8Start); len(rest) > 0; descriptor = 0 {
		n := s.share(len(frame), len(rest), 1)
		s.payload = append(append(s.payload[:0], descriptor), rest[:n]...)
		rest = rest[n:]
		flush(len(rest) == 0)
	}
}
