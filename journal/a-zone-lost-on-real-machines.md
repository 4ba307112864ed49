# A zone lost on real machines

## The question

Do thousands of viewers fail over within 3 s when a zone is lost, and every relay has its own kernel, cores and network?
And how many cores does the whole target need?

One machine cannot say. `sim` charges nothing for a handshake, and a zone's loss is followed by two for each viewer of the region's three zones.
A drill on 32 cores carries about a thousand viewers before the clients' own work makes its timings void, so a zone of it holds a few hundred.

The smallest cluster that can: over 2,000 viewers in the lost zone at 60% of 600 seats is six relays a zone, so 18 in one region, and two in another.
Their 7,200 viewers and 1,200 cameras need about two dozen machines of eight cores, to stay under half busy, and the browsers one more.
