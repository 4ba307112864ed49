// Package ring is a queue whose items keep the number they were pushed under.
package ring

import "github.com/steadycast/steadycast/internal/base/prefetch"

// Ring is a first-in, first-out queue that grows as needed. Its owner bounds
// it, by popping. The zero Ring is empty, and numbers its items from zero.
type Ring[T any] struct {
	slots      []T // the length is a power of two
	tail, head int64
}

// In returns an empty Ring that uses slots until it outgrows them. Their number must be a power of two.
func In[T any](slots []T) Ring[T] { return Ring[T]{slots: slots} }

// Len returns how many items there are.
func (r *Ring[T]) Len() int { return int(r.head - r.tail) }

// Tail returns the number of the oldest item.
func (r *Ring[T]) Tail() int64 { return r.tail }

// Head returns the number that the next item will get.
func (r *Ring[T]) Head() int64 { return r.head }

// Push adds an item at the head.
func (r *Ring[T]) Push(item T) {
	if r.Len() == len(r.slots) {
		grown := make([]T, max(8, 2*len(r.slots)))
		for i := r.tail; i < r.head; i++ {
			grown[int(i)&(len(grown)-1)] = *r.At(i)
		}
		r.slots = grown
	}
	r.slots[int(r.head)&(len(r.slots)-1)] = item
	r.head++
}

// Pop removes the oldest item, of which there must be one.
func (r *Ring[T]) Pop() { r.tail++ }

// At returns item number i, or nil if it is gone or yet to come.
func (r *Ring[T]) At(i int64) *T {
	if i < r.tail || i >= r.head {
		return nil
	}
	return &r.slots[int(i)&(len(r.slots)-1)]
}

// Oldest returns the item at the tail, or nil if there is none.
func (r *Ring[T]) Oldest() *T { return r.At(r.tail) }

// Prefetch brings the places of n items into the cache, from number i on.
func (r *Ring[T]) Prefetch(i int64, n int) {
	if n = min(n, len(r.slots)); n > 0 {
		rest := r.slots[int(i)&(len(r.slots)-1):]
		prefetch.Slice(rest[:min(n, len(rest))])
		prefetch.Slice(r.slots[:max(n-len(rest), 0)])
	}
}
