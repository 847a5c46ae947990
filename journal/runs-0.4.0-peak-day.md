# The peak day on separate machines

## Question

Where does the time go at 60,000 transactions/s of the reserved basket mix, in three zones, and which phase of the
peak day misses its bound first? On one machine the clients, gateways and four nodes compete for the cores, and there
is no round trip. The smallest setup that answers it is the reference one: four 8-core nodes and three client machines.
