# Four wrong answers to operators

Found by a tester.

**Another viewer under the chosen one's name.** Session numbers began at 1 in every run, and the operator's page goes on asking for the number that it has. They now begin at random, below a billion. `TestARelayThatRestartsGivesNoViewerAnEarlierOnesNumber`.

**A killed camera was live for 3 s**, and its viewers had "the camera's best picture", since a Ladder stands that long. The operator's figures now also ask whether video arrives; feeds are as they were. Such a camera is still listed, with no `relay`, while viewers wait for it, but the page no longer counts it. `TestOperatorsSeeWithinASecondThatACameraHasDied`.

**An empty `STEADYCAST_UDP` or `STEADYCAST_LISTEN` meant a random loopback port.** The flag parser took it for a value, and the server takes an empty address for "any". An empty variable is now unset, and an empty flag is refused. `TestAnEmptyVariableIsOneThatIsNotSet`.

**`--capacity 0` meant 600.** It is refused. `TestARelayTakesNoValueForAnother`.

Each test fails without its fix.

**What it cost.** Session numbers of nine digits. A relay that was given `--capacity 0` or an empty address no longer starts.
