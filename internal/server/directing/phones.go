package directing

import (
	"context"
	"fmt"
	"slices"
	"sync"
)

// The connections that one relay takes: for a camera, for a token or a sign-in, and in all.
const mostForCamera, mostForHolder, mostPhones = 16, 8, 2000

// ErrFull is why a phone is turned away.
var ErrFull = fmt.Errorf("this relay takes %d connections of pilots' pages for a token, %d for a camera, and %d in all; close some of those pages", mostForHolder, mostForCamera, mostPhones)

// Phones is those that are connected to this relay. The zero value has none.
type Phones struct {
	mu  sync.Mutex
	all []*Phone
}

// Admit returns a Phone that gets its cameras' directions until leave is called.
func (ps *Phones) Admit(seat Seat) (p *Phone, leave func(), _ error) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	holders := 0
	for _, other := range ps.all {
		if other.seat.Holder == seat.Holder && seat.Holder != "" {
			holders++
		}
	}
	if len(ps.all) >= mostPhones || holders >= mostForHolder || len(ps.of(seat.Cameras[0])) >= mostForCamera {
		return nil, nil, ErrFull
	}
	p = &Phone{seat: seat, queue: make(chan *Direction, mostQueued), ended: make(chan struct{}), changed: make(chan struct{})}
	ps.all = append(ps.all, p)
	return p, func() {
		ps.mu.Lock()
		defer ps.mu.Unlock()
		ps.all = slices.DeleteFunc(ps.all, func(other *Phone) bool { return other == p })
		close(p.ended)
	}, nil
}

// of needs mu held.
func (ps *Phones) of(camera string) (phones []*Phone) {
	for _, p := range ps.all {
		if slices.Contains(p.seat.Cameras, camera) {
			phones = append(phones, p)
		}
	}
	return phones
}

// Pilots lists a camera's.
func (ps *Phones) Pilots(camera string) []Pilot {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	pilots := []Pilot{}
	for _, p := range ps.of(camera) {
		report, _ := p.current()
		pilots = append(pilots, Pilot{p.seat.Name, report})
	}
	return pilots
}

// Deliver gives a direction to each of its camera's phones, and returns the best that any says of it in time.
func (ps *Phones) Deliver(ctx context.Context, d *Direction) Receipt {
	ps.mu.Lock()
	phones := ps.of(d.Camera)
	ps.mu.Unlock()
	return bestOf(d.ID, phones, func(p *Phone) Receipt {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), ShowPatience) // ctx ends once any phone has shown it
		defer cancel()
		return p.deliver(ctx, d)
	})
}
