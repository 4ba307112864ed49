package decode

import "time"

// pace says when each picture of a file is due. ffmpeg's filter for that begins anew whenever
// the pictures change their size, colours or orientation, and gains or loses a picture's time.
type pace struct {
	zero time.Time // when that timestamp is due
}

// wait returns how long a picture is early.
func (p *pace) wait(now time.Time, stamp time.Duration) time.Duration {
	// A jump in the timestamps, or a stall, of more than this is neither waited for nor made up for.
	const jump = 2 * time.Second
	early := p.zero.Add(stamp).Sub(now)
	if early.Abs() > jump {
		p.zero = now.Add(-stamp)
		return 0
	}
	return max(0, early)
}
