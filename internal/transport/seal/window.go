package seal

// ReplayWindow spans a deadline's worth of the top layer three times over,
// for publishers that repair by sending the same packet again.
const ReplayWindow = 512

// Window knows replays by their numbers (RFC 3711 §3.3.2). The zero Window has seen none.
type Window struct {
	newest uint64
	seen   [ReplayWindow / 64]uint64 // a ring of bits
}

// Fresh reports whether n is known not to have been seen.
func (w *Window) Fresh(n uint64) bool {
	word, bit := w.place(n)
	return n > w.newest || w.newest-n < ReplayWindow && *word&bit == 0
}

// Add notes a Fresh number, once its message has been found authentic.
func (w *Window) Add(n uint64) {
	if n >= w.newest+ReplayWindow {
		*w = Window{newest: n}
	}
	for w.newest < n {
		w.newest++
		word, bit := w.place(w.newest)
		*word &^= bit
	}
	word, bit := w.place(n)
	*word |= bit
}

func (w *Window) place(n uint64) (word *uint64, bit uint64) {
	return &w.seen[n%ReplayWindow/64], 1 << (n % 64)
}
