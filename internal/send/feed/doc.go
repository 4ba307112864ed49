// Package feed is one viewer's stream: the layer that its selector chose,
// switched on keyframes, paced, repaired, and given up where it would be late.
//
// A Feed joins five parts. Each has its own state, and holds only parts that are listed before it.
// The chooser writes a plan (plan.go), and the track follows it. News from the track goes up by trackEvents.
// Feed's own methods are the package's interface, and report.go gives each report to every part.
//
//	link: may we send to this viewer, what does the way carry, and how long does it take?
//	  link.go        the type, and a frame's time to spare
//	  lease.go       the right to send, which credit.go ties to a standby relay's word
//	  distance.go    the delay that the viewer counts, and the credit for the way back
//	  silence.go     how long reports may be missing; hoarding.go for a plain player
//	  quiet.go       fewer reports from a calm viewer, on a busy relay
//	  lag.go         the relay's own lateness, for which the link is not blamed
//	  padding.go     the ceiling on probes
//
//	track: what goes next, and when is a frame given up?
//	  track.go       the type; send.go is its loop; frame.go sends video, and packets.go all else
//	  stream.go      reading the camera's layers so that they decode; straggle.go, timeline.go
//	  deadline.go    what is too old to send; outlook.go, what is about to be; grace.go, for a delayed picture
//	  pacing.go      the rate, from bottleneck.go, collapse.go, overflow.go, pause.go and lowlimit.go
//	  repair.go      retransmission; reception.go for a player that sends only receiver reports
//	  protection.go  how much parity losses.go calls for and room.go allows; parity.go sends it
//	  opening.go     the first round trip after a failover; trial.go, its first seconds
//	  handover.go    stopping or starting at a keyframe; moved.go, a change of address
//	  credittest.go  the padding that tests the way back; crest.go and earlydrop.go, the bursts that make a download yield
//
//	carriers: what takes the packets to the viewer?
//	  carrier.go     the choice, and UDP
//	  connection.go  one TCP connection, with tcp.go, dip.go and timeout.go
//	  subflows.go    several TCP connections
//
//	chooser: which layer, and why no higher?
//	  chooser.go     asking the Policy, and what the camera must supply; asks.go rations keyframes
//	  ceilings.go    all other limits on the layer, and the reason that people are told
//	  outage.go      whether operators are told that the viewer has no picture
//	  timely.go      a layer whose keyframes cannot be on time; latelayer.go, one whose keyframes were not
//	  restart.go     no restart above the proven layer
//	  waning.go      a far viewer's credit that runs out, with retest.go and detour.go
//	  leaving.go     a lower layer for a drain
//
//	signals: what is the viewer told?
//	  control.go     Pings, Pongs and proofs; names.go, reading.go and measured.go fill them in
package feed
