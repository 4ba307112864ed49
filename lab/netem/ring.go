package netem

// ring is a first-in, first-out queue that reuses its memory.
type ring[T any] struct {
	items       []T // the length is zero or a power of two
	first, size int
}

func (r *ring[T]) push(item T) {
	if r.size == len(r.items) {
		grown := make([]T, max(8, 2*r.size))
		n := copy(grown, r.items[r.first:])
		copy(grown[n:], r.items[:r.first])
		r.items, r.first = grown, 0
	}
	r.items[(r.first+r.size)&(len(r.items)-1)] = item
	r.size++
}

func (r *ring[T]) peek() *T { return &r.items[r.first] }

func (r *ring[T]) last() *T { return &r.items[(r.first+r.size-1)&(len(r.items)-1)] }

func (r *ring[T]) pop() T {
	item := r.items[r.first]
	r.first = (r.first + 1) & (len(r.items) - 1)
	r.size--
	return item
}
