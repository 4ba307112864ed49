package camera

import "github.com/steadycast/steadycast/internal/camera/dating"

// Memory returns what another process needs to know of a camera's lateness, or nil if no call has shown any pictures.
func (p *Past) Memory() *dating.Memory { return dating.Newer(p.own.Load(), p.inherited.Load()) }

// Inherit takes another process's Memory, for the camera's next call.
func (p *Past) Inherit(m *dating.Memory) {
	if dating.Newer(p.Memory(), m) == m {
		p.inherited.Store(m)
		p.late.Store(m.Late)
	}
}

// recall returns the dater for a call that has its turn.
func (p *Past) recall() *dating.Dater {
	if m := p.Memory(); m != p.own.Load() {
		p.dates.Recall(m)
		p.own.Store(m)
	}
	return &p.dates
}

// remember is called for each picture that has been dated.
func (p *Past) remember() {
	m := p.dates.Memory()
	p.own.Store(m)
	p.late.Store(m.Late)
}
