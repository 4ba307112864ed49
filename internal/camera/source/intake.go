package source

import (
	"cmp"
	"context"
	"sync"
)

// Intake is the streams and decoders that may hold video which a recorder is yet to be given. The zero Intake is ready to use.
type Intake struct {
	holders sync.Map // each key is a *func() error
}

// Hold adds one, for as long as it lives. Its finish returns once it has given up what it holds now.
func (in *Intake) Hold(finish func() error) (letGo func()) {
	if in == nil {
		return func() {}
	}
	in.holders.Store(&finish, nil)
	return func() { in.holders.Delete(&finish) }
}

// Finish comes before a stop. It returns once the recorders have all that has reached this machine.
func (in *Intake) Finish() (err error) {
	results, waiting := make(chan error), 0
	for finish := range in.holders.Range {
		waiting++
		go func() { results <- (*finish.(*func() error))() }()
	}
	for range waiting {
		err = cmp.Or(err, <-results)
	}
	return err
}

// Outlive returns a context that ends once ctx has, and the intake has then finished. Its end function returns how that went.
func (in *Intake) Outlive(ctx context.Context) (life context.Context, end func() error) {
	life, cancel := context.WithCancel(context.WithoutCancel(ctx))
	finish := sync.OnceValue(func() error {
		defer cancel()
		return in.Finish()
	})
	context.AfterFunc(ctx, func() { _ = finish() })
	return life, finish
}
