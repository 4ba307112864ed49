# Standbys all moved to the one relay that had seats

Found in the records of 39 real relays with 14,400 viewers.

**How it showed.** Two of a region's nine relays left service, and six of the rest filled up. The ninth had 350 free seats, and its standbys went from 470 to 2,289, at up to 420 offers a second. Its machine then dropped packets.

**The cause.** A relay gave up a standby that worked as soon as that standby's relay had no free seat, provided that any other had one. A relay near its capacity touches it every few seconds.

**The fix.** A busy relay keeps the standby while the relays that it could choose have, together, promised all their free seats.

**The test.** `TestABusyRelayLeavesAFullStandbyOnlyIfTheOthersHaveRoom` fails without it. In `sim`, with nine relays of 100 seats, 660 viewers and two drained, the most standbys on one relay fell from 249 to 181, and the offers in the last 10 s from 253 to 76.

**The cost.** If a viewer's relay fails meanwhile, the viewer may find its standby full, and must be referred to another. Standbys that need a new relay anyway still all go to those with seats.
