# A stock player's failover takes over 3 s

Found by an independent check of the promises: 15 of 30 took over 3 s, and up to 6.2.

**The cause,** from reading that player. It dials again only after 3 s with no picture, and ignores the state of its connection. It then waits up to 2 s for a relay that is paused or cut off, and 300 ms before it tries the next. Those make 5.3 s before a handshake.

**No relay can mend that.** WHEP gives a player one session, with one relay. One that is dead, paused or cut off can tell it nothing, and no other has its keys. Even a goodbye would not hurry this player.
The remedy is the player's: a shorter wait, or our own, which keeps a standby.
