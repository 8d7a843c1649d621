# Few direct links

A connection costs a page memory and CPU: 59 idle ones take 24% to 64% of a core in Firefox. So large calls open links on demand.
