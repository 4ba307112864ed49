// Package share gives the viewers behind one bottleneck their fair parts of it.
//
// A Member is one viewer's part in that. By the probes of package ramp it finds its own max-min
// fair share, and needs no message from anybody. A Group is the members, on all relays, who are
// taken to be behind one bottleneck. It pools their readings into one capacity, gives each the
// highest layer within the fair share, and hands out what that leaves over, up to 85% of the link.
//
// It has three parts. Between them are member.go, which takes each of a viewer's decisions, and group.go, the
// rounds in which relays exchange tallies. A group has no leader: each relay works out the same from the same tallies.
//
//	Detect (RFC 8382): has this viewer any neighbours, and which?
//	  evidence.go    the score, and the states that it leads through
//	  address.go     a common address is a hint, but a carrier's NAT is no bottleneck, and a wall is no crowd
//	  suspect.go     so is a link that contradicts what history.go has seen of it
//	  correlate.go   so are delays that move together
//	  single.go      the part in a ramp of a viewer who knows of no neighbours
//	  repeat.go      the test: a shared link has more room when a ramp is repeated alone
//	  rategroup.go   where neighbours meet who have no address in common
//	  fairqueue.go   how they find each other behind a fair queue, which delays only the largest flows
//	  latecomer.go   how a newcomer finds them, before it has harmed them
//	  membership.go  who counts as behind a group's bottleneck
//
//	Measure: what does their link carry?
//	  plan.go        the part that a member takes in a ramp
//	  poll.go        from the members' readings to one that no minority can move
//	  bottleneck.go  from that to a capacity
//	  download.go    the share beside TCP, where no ramp can be read
//	  overflow.go    a fall in capacity that a ramp would hide
//	  lag.go         what changes while a relay is starved
//
//	Allocate: who has which layer?
//	  tally.go       what each relay's members have and want
//	  large.go       how hundreds of them are added up
//	  age.go         what a tally counts for once it is stale
//	  wake.go        a relay that was paused sends no old one
//	  allot.go       from the capacity to layers, a few changes at a time
//	  partition.go   its limits while many members are in stale tallies
//	  ration.go      a stated capacity also binds those who are not behind the bottleneck
//	  choose.go      the layer that a member takes by its own readings, while no group allots one
//	  restraint.go   what it may climb by, once changes.go has counted too many changes
//
// A layer's edge is the capacity at which it takes 85%. Leftovers are layers above the fair
// share. A crowd is any viewers who share a bottleneck, whether or not they have a Group.
package share
