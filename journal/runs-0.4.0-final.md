# The final figures of 0.4.0

## Questions

These need separate machines, because on one the clients, gateways and nodes compete for the cores and share a page
cache, and there is no round trip. The smallest setup that answers them is the reference one: four 8-core nodes in three
zones, and three client machines.

1. What do the peak day, the loss of a zone and the peak measure on the release, and what does PostgreSQL 18 reach on the
   same machines?
2. Does giving background work less while transactions queue keep the import, the reports and the index build from
   delaying orders?
3. Do four nodes with ten times their memory in data, and disks that are 80% full, hold the orders through a reseed and an
   index build?
4. How soon after the loss of a zone is the latency back at its target?
