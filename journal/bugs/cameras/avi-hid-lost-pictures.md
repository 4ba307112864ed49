# AVI in datagrams hid lost pictures

**Found by** an independent test of the clients. MPEG-4 in AVI over `udp://` had 10 to 13 garbled frames shown, in three streams of five with fades.

**Cause.** AVI's timestamps count the pictures that came, so whole ones that are lost leave no gap, and the decoder finds no error.

**Fix.** Over a link that can lose datagrams it is withheld, as NUT is, once any picture is built on another (`camera/partial.go`).

**Test.** `TestAContainerInWhichALostDatagramWouldNotShowIsWithheld`.

**Cost.** Such a source now needs `--source-lossless`, as the log says.
