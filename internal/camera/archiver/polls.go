package archiver

// Each call to a disk that has stalled holds a thread.
// So a fleet's cameras take turns at what can wait. Writing video takes no turn.

// pollsAtOnce is for brief looks, and as many again for going through folders.
const pollsAtOnce = 32

// turns holds one for each that is taken. With nil there is no bound.
type turns chan struct{}

func (t turns) take(f func()) {
	if t != nil {
		t <- struct{}{}
		defer func() { <-t }()
	}
	f()
}

// try is take for a camera's writer, which leaves the look for its next round rather than wait.
func (t turns) try(f func()) {
	if t != nil {
		select {
		case t <- struct{}{}:
			defer func() { <-t }()
		default:
			return
		}
	}
	f()
}
