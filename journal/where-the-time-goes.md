# Where the time goes

## The question

The main job is 10,000 cameras and 60,000 viewers in three unequal regions, with a zone lost at peak. It has never run on real machines.
How long does each phase take there, what do the machines do meanwhile, and why are the last ones last? And are the packets that
[arrived stale or from two relays](a-zone-lost-on-real-machines.md) in earlier drills the relays' fault, or the test network's?

One machine of 32 cores carries about a twentieth of those clients. A tenth of the job, on about 40 VMs, will size the machines first.
