# Bug 32: from a relay's sixth day, cameras could not measure their uplink

Found by the review of the relay.

**How it showed.** On a relay that had been up for 7 or 12 days, a camera on a 2 Mbps uplink got 449 frames of 1,800 through. It held for days 6.2 to 12.4 of every 12.4.

**The cause.** A report's reference time has 24 bits, and the first was read with a sign, so every arrival was negative. The publisher's "newest arrival" began at zero, never moved, and so no delivery was ever measured.

**The fix.** The first reference time is read without a sign. A flag says whether there has been one, since zero is a time like any other: taking it for "none" made a late arrival just before the wrap leap 12 days. The two readers that began at zero, `upload`'s flight and `path`'s batch, now begin at their first arrival.

**The cost.** None.

**Tests.** `TestACameraShedsLayersHoweverLongItsRelayHasBeenUp`, `TestArrivalsAreNeverNegative`, `TestALateArrivalMayComeFromJustBeforeTheClockWraps` and `TestWhereTheReceiversClockStartsMakesNoDifference`. `TestNobodyNoticesWhenARelaysClockWraps` runs relays that have been up for an hour and for 7, 13 and 50 days, and across the wraps of the reference time and of a Ping's stamp.
