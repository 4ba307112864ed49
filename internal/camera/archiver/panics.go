package archiver

import (
	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/protocol/session/contain"
)

// survive calls add. If that panics, the unit is counted as lost and its piece ends, where the process would have, with every camera's recording.
func (c *cutter) survive(u unit, add func(unit)) error {
	err := contain.Call(func() error { add(u); return nil })
	if err != nil {
		c.unkept.add(u, true)
		if contain.Call(func() error { c.finish(); return nil }) != nil {
			c.last, c.open = c.open.Piece, nil // recovery finishes what was written of it
		}
		c.interrupt(archive.Loss)
	}
	return err
}
