# Late video got another moment's KLV

**Found by** an independent test of the clients and telemetry, and an independent reading of the specifications. Video 7 s behind had the position of 7 s later. After a stall, a position of 5.3 s was given as 326 ms old.

**Cause.** Any 5 s between a picture's timestamp and its arrival was taken for another clock. A value that packets left out was aged by their arrival.

**Fix.** Whether the clocks are one goes by the quickest picture and the quickest KLV, which no backlog moves. Values age by their packets' timestamps. KLV on another clock is matched with the picture's capture.

**Tests.** `TestVideoThatFallsFarBehindKeepsItsOwnKLV` and `TestAValueThatIsLeftOutAgesThoughAStallsPacketsComeAtOnce`.

**Cost, and what is left.** Video that is over 5 s behind its KLV from its first picture passes for another clock.
