# The whole target, in virtual time

## The question

`harrowgate-world` had never been run whole. Does the design hold at 10,000 cameras and 60,000 viewers when CPU is free, or does something break that `world-small` is too small to show?

A run takes over nine hours of CPU and tens of gigabytes, so it needs a machine to itself. On eight cores that other measurements kept interrupting, it had two minutes of CPU in ten, and was stopped.
One borrowed machine of 32 cores is the smallest that ends it within an hour.
