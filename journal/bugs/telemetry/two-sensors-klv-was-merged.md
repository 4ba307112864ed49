# Two sensors' KLV was merged

**Found by** an independent reading of the specifications, as a lead. With two streams of KLV in a programme, a picture had the pointing of whichever sensor had spoken last.

**Cause.** All streams fed one set of values.

**Fix.** The stream with the lowest PID that brings ST 0601 is read, and another only after a minute of its silence.

**Test.** `TestASecondSensorsKLVIsNotTakenForTheFirsts`.

**What is left.** MPEG-TS does not say which stream is of which video, so the order is a convention. If the second sensor speaks first, its packets are used until the first does.
