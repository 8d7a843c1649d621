# Sixty real browsers

## The question

The brief's largest call had never run as its users would hold it. Sixty Chromiums with cameras need over 100 cores, and on one machine they
measure each other's starvation. So one question needs many machines: **does the simulator tell the truth about a call of sixty tabs**, in its
gaps when hosts and relays die, its joins and its order of events?
