# Guests' links stalled other people's video

**Found by** an independent test. With 500 links in use, a viewer with no link got 0 to 27% of its frames in the worst 10 s.

**Cause.** All leases were renewed at one instant, on 16 kept connections. So 480 were opened and closed each second, and with half of the ports waiting, each `connect` searched for one.

**Fix.** Renewals go in 20 turns a second, of at most 31 each, and the store's client keeps up to 2,048 idle connections.

**Test.** `TestRenewalsAreSpreadOverTheSecond`.

**Cost.** After a burst of new links, a first renewal may be up to 0.8 s late.
