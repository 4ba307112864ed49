# A comma in the config file was altered

Found by a tester of the operator's tools.

**How it showed.** A `secret` with a comma was another secret in the file than in the environment, so such relays refused each other.

**Cause.** Every value was escaped as if it were an item of a list.

**Fix.** Only lists are.

**Cost.** Where all relays had such a secret from their files, old and new ones disagree during the upgrade. `steadycast token secret` makes none with a comma.

**Test.** `TestAValueThatIsNoListKeepsItsCommas`.
