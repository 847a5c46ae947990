# The loss of a zone on separate machines

## Questions

1. Does each zone's loss of power, or of its links, stop writes for at most 2 s and lose nothing, at the highest rate
   that the cluster holds? Processes on one machine share a page cache, so they cannot lose unsynced writes, and have no
   round trip. The smallest setup that answers it is the reference one: four 8-core nodes and three client machines.
2. When a zone fails under 60 clusters at once, how long do the last ones take, and why? That needs hosts that are
   shared as in production: twelve, with 20 nodes each, and four client machines.
