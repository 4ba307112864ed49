# One odd PEM block kept a removed key trusted

Found by an independent test of the operator's tools.

**How it showed.** A key file that lacked a leaked key, and had an Ed448 one, withdrew nothing.

**Cause.** Any block that could not be used made the file count as broken.

**Fix.** A block that is whole is passed over, with a warning, as in a JWKS. One that is damaged, or is a private key, still keeps the last good file in force.

**Tests.** `TestAPEMFileThatIsWholeWithdrawsWhateverItLacks`.
