# Half a certificate chain was taken for a whole one

Found by a tester of the operator's tools.

**How it showed.** A renewal left the chain cut off in its second certificate. The relay logged "reloaded", raised no alert, and served the first alone, which no client could verify.

**Cause.** Go passes over a damaged PEM block in silence. The key file had a check for that, and the chain had none.

**Fix.** `server/certificate.go` counts the blocks that begin. A file that is cut exactly between two certificates cannot be told from a shorter chain.

**Cost.** A relay does not start with a damaged chain.

**Test.** `TestAChainThatIsCutOffIsNotTakenForAShorterOne`, at every length.
