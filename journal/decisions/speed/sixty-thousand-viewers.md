# Sixty thousand viewers

## The questions

159 real relays [collapsed three times](../../bugs/cluster/a-collapse-at-159-relays.md). Two real relays among 157 mocks showed two causes, and both have been fixed. But mocks carry no video and are never robbed,
so nothing can spread there from relay to relay. One machine carries a twentieth of the clients. Only separate machines can answer these:

1. Were those the causes on real machines? Five VMs rehearse the rig. One short run of `world.yaml` on 256 then says what fails next, in time to mend it.
2. With shared work taken off the video loops, do 60,000 viewers outlive a lost zone? What do the hosts cost them with no fault at all?
3. On the brief's 60 relays, how long do the slowest joins, new standbys and a returned zone take now?
