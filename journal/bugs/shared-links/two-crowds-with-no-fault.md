# Two crowds that miss a promise with no fault (open)

## Latecomers with no common address

Found by a tester.

**How it showed.** On real processes, six viewers had the top layer behind a plain queue of 28 Mbps, each at an address of its own, and ten more joined within 2 s. After 40 s, 13 of the 16 were on the base layer, though their share fitted the middle one.
Then seven climbed in one second. It ends by itself. The same sixteen hold if they join together, or have one address. In simulation 11 seeds of 20 break `right_layer`, and 7 `no_lockstep`.

**The cause** was not traced, and no fix was tried. It is what is left of [bug 45](bug-45-a-crowd-with-no-address.md). Each relay scales the capacity down for its own latecomers (`share/latecomer.go`), which may count them too often.

**The test.** `no-address-grows`.

## A crowd behind a fair queue

Found by a simulation, beside [bug 44](bug-44-the-rest.md).

**How it showed.** Twenty viewers share 10 Mbps behind `fq_codel`, on three relays, with NATS up. On 2 seeds of 20, three of them change layer in one second, some 40 s after they joined. Nobody freezes, and nobody is on a wrong layer.

**The cause** was not traced, and no fix was tried.

**The test.** `crowd-on-a-fair-queue`.
