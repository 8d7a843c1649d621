# The baseline

Later versions are measured against the tag `baseline`, commit ceceed3: the first in which the
simulator and real processes both ran a whole call.

We first tagged 73052a6, four commits earlier, after running its demo from a quick build. Built by
`make`, with link-time optimisation, it crashed on every join: two classes in one namespace had the
same name, which links silently. The core is the same in both commits.

The tag `sim-baseline`, commit 94bdee2, is the first at which every scenario ran at full size.
