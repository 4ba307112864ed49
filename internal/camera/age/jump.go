package age

import "time"

// Jumped reports whether timestamps have started anew, given their step and the time that it took.
func Jumped(step, took time.Duration) bool { return step < -time.Second || step > took+time.Second }
