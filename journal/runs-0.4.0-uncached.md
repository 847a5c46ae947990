# The peak day on data ten times the memory

## Question

All earlier runs of the peak day had cached data. Where does the time go with 12 GB of parcels in a control group of
1.2 GB, and which changes help there? One machine shares its disk, cores and page cache among four nodes and the
clients, so the smallest setup that answers it is the reference one: four 8-core nodes and three client machines.
