package ingest

import (
	"bytes"
	"slices"

	"github.com/steadycast/steadycast/internal/protocol/codec"
	"github.com/steadycast/steadycast/internal/protocol/reorder"
)

// maxSets bounds the packets of parameter sets that are kept. Only the last SPS and PPS matter.
const maxSets = 8

// parameterSets are copies, in order, of the packets with an SPS or a PPS that are in a stream's buffer.
// Some encoders send those only when they change, so they must outlive the pictures that are dropped around them.
type parameterSets []reorder.Packet

func (sets *parameterSets) note(p reorder.Packet) {
	if codec.HasParameterSets(p.Codec, p.Payload) {
		p.Payload = bytes.Clone(p.Payload)
		all := slices.Insert(*sets, sets.before(p.Seq), p)
		*sets = all[max(0, len(all)-maxSets):]
	}
}

func (sets parameterSets) before(seq uint16) (n int) {
	for n < len(sets) && int16(sets[n].Seq-seq) < 0 {
		n++
	}
	return n
}

func (sets *parameterSets) pass(f *codec.Framer, n int) {
	for _, p := range (*sets)[:n] {
		f.Discard(p.Payload)
	}
	*sets = (*sets)[n:]
}

// passTo gives a framer those before seq, which it has not been shown, and forgets them with that of seq itself.
func (sets *parameterSets) passTo(f *codec.Framer, seq uint16) {
	sets.pass(f, sets.before(seq))
	*sets = (*sets)[sets.before(seq+1):]
}
