package directing

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"
)

// askPatience is how long a relay has to say whether it has a phone. Nothing that is shown waits for it.
const askPatience = time.Second

// Relay is one of the cluster's, which may be this one.
type Relay struct {
	Pilots  func(ctx context.Context, camera string) ([]Pilot, error)
	Deliver func(context.Context, *Direction) (Receipt, error)
}

// Unknown stands for the relays that may exist, and that there is no way to ask.
var Unknown = Relay{Pilots: func(context.Context, string) ([]Pilot, error) { return nil, errors.New("not all relays are known") }}

// Relay returns the one that has ps.
func (ps *Phones) Relay() Relay {
	return Relay{
		Pilots:  func(_ context.Context, camera string) ([]Pilot, error) { return ps.Pilots(camera), nil },
		Deliver: func(ctx context.Context, d *Direction) (Receipt, error) { return ps.Deliver(ctx, d), nil },
	}
}

func (r Relay) pilots(ctx context.Context, camera string) ([]Pilot, error) {
	ctx, cancel := context.WithTimeout(ctx, askPatience)
	defer cancel()
	return r.Pilots(ctx, camera)
}

// Send gives a direction to every phone of its camera. Other phones may still be getting it when Send returns, until ctx ends.
func Send(ctx context.Context, relays []Relay, d *Direction) Receipt {
	return bestOf(d.ID, relays, func(r Relay) Receipt {
		switch pilots, err := r.pilots(ctx, d.Camera); {
		case err != nil:
			return Receipt{ID: d.ID, State: Unreached}
		case len(pilots) == 0:
			return Receipt{ID: d.ID, State: NoPilot}
		}
		ctx, cancel := context.WithTimeout(ctx, ShowPatience+askPatience/2)
		defer cancel()
		receipt, err := r.Deliver(ctx, d)
		if err != nil {
			return Receipt{ID: d.ID, State: Unconfirmed}
		}
		return receipt
	})
}

// Presence is who has a camera's page open.
type Presence struct {
	// Pilots has each connection, and so as a rule each phone twice.
	Pilots   []Pilot   `json:"pilots"`
	Complete bool      `json:"complete"` // every relay has answered
	Now      time.Time `json:"now"`
}

// Find asks every relay.
func Find(ctx context.Context, relays []Relay, camera string) Presence {
	found, failed := make([][]Pilot, len(relays)), make([]bool, len(relays))
	var asking sync.WaitGroup
	for i, r := range relays {
		asking.Go(func() {
			pilots, err := r.pilots(ctx, camera)
			found[i], failed[i] = pilots, err != nil
		})
	}
	asking.Wait()
	return Presence{append([]Pilot{}, slices.Concat(found...)...), !slices.Contains(failed, true), time.Now().UTC()}
}
