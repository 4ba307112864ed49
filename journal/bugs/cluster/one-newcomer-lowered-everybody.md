# One newcomer lowered everybody to the base layer

A review found it, with a unit test. It was not shown on real processes.

A full loop that is 40 ms late has a newcomer wait with the suspended viewers, and any viewer who waited put all others on the base layer at once. That was meant for a failover's crowd.

A loop now takes layers in proportion to the share of its viewers who wait, in each period for as long as they do. One of a hundred costs 0.08 layers a period, and a quarter still costs all layers at once.
`TestLayersAreTakenInProportionToTheViewersWhoWait` shows it.

A lone newcomer on a loop that stays late may wait up to 2.5 s longer for the room that lower layers make.
