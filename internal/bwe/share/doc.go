// Package share gives the viewers behind one bottleneck their fair parts of it.
//
// A Member is one viewer's part in that. By the probes of package ramp it finds its own max-min
// fair share, and needs no message from anybody. A Group is the members, on all relays, who are
// taken to be behind one bottleneck. It pools their readings into one capacity, gives each the
// highest layer within the fair share, and hands out what that leaves over, up to 85% of the link.
//
// Read it in this order.
//
//	One member
//	  member.go      what goes in and comes out, at each of the viewer's decisions
//	  plan.go        the part that it takes in a ramp
//	  choose.go      the layer that it takes by its own readings, while no group allots one
//	  download.go    the same beside TCP, where no ramp can be read
//	  overflow.go    a fall in capacity that a ramp would hide
//	  lag.go         what changes while its relay is starved
//	  changes.go     how often it has changed layer
//	  restraint.go   what it may climb by, once that is too often
//
//	A group, which has no leader: each relay works out the same from the same messages
//	  group.go       the rounds in which relays exchange them
//	  tally.go       the message
//	  poll.go        from the members' readings of a ramp to one that no minority can move
//	  bottleneck.go  from that to a capacity
//	  membership.go  who counts as behind the bottleneck
//	  allot.go       from the capacity to layers, a few changes at a time
//	  ration.go      a stated capacity also binds those who are not behind it
//	  isolation.go   what each relay does by itself, without the Bus
//	  unheard.go     all do that while one that has many of the members is silent
//	  wake.go        what that one says if it was only paused
//	  hold.go        how leftovers stay where they are then, until something changes
//	  portion.go     and how they are given back, though some relays have more of them
//
//	Shared bottleneck detection (RFC 8382): has this viewer any neighbours?
//	  evidence.go    the score, and the states that it leads through
//	  address.go     a common address is a hint, but a carrier's NAT is no bottleneck
//	  suspect.go     so is a link that contradicts what history.go has seen of it
//	  correlate.go   so are delays that move together
//	  single.go      the part in a ramp of a viewer who knows of no neighbours
//	  repeat.go      the test: a shared link has more room when a ramp is repeated alone
//	  rategroup.go   groups for neighbours who have no address in common
//	  latecomer.go   how a newcomer finds such a group, before it has harmed it
//
// A layer's edge is the capacity at which it takes 85%. Leftovers are layers above the fair
// share. A crowd is any viewers who share a bottleneck, whether or not they have a Group.
package share
