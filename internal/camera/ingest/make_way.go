package ingest

import "time"

// MakeWay tells a source that is called, and sends no video, that it may serve another call instead.
//
// Bare TCP is closed only for sending. A silent source cannot tell that from a hang-up, and what it sends after all is still read.
// One that goes on with other streams may never look, so it is hung up on if the caller insists.
func (s *Stream) MakeWay(insist bool) {
	const lately = 3 * time.Second
	if heard := s.heardAt.Load(); s.closeWrite == nil || insist && heard != nil && time.Since(*heard) < lately {
		s.Close(nil)
	} else {
		_ = s.closeWrite() // its reader is told if it has failed
	}
}
