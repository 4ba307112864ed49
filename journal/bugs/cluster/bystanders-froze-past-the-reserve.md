# Bystanders froze when a relay was lost at just over 60% load

An independent test found it with `make test-peak LOAD=0.7`: three kills froze 203, 209 and 7 of about 210 bystanders.

The lost relay's viewers all started at once, and the survivors lowered layers only after they were late enough to freeze pictures. They then gave the layers back in the middle of the standbys' handshakes.

A loop that an influx may saturate now starts the newcomers in turns, lowers layers in its first late period, and keeps them low until the standbys are made.
[The decision](../../decisions/cluster/an-influx.md) has every run, and the cost. **It is only partly fixed:** eight of ten runs on a quiet host froze at most 1%, and the others froze 38 and 95.

`TestOnlyAnInfluxThatMaySaturateALoopStartsInTurnsAndCostsLayersAtOnce` and `TestAfterAnInfluxLayersWaitForTheStandbysUnlessThereIsRoomForBoth` show it.
