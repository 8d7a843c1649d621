# The servers on machines of their own

## The question
[One machine of 32 cores](servers-at-scale.md) fitted three servers and the load of 100,000 calls, and no more. Do three servers with a machine each hold 400,000 live calls and a million
stored ones through a death and a restart, with no entry lost and no join over 2 s? If not, how many do they hold, and what is full first?

The largest machines to be had have eight cores. The load takes about 11 cores for each 100,000 calls, so 100,000 need two more such machines, and 400,000 need six.
