# Row locks by contention

Orders of three skewed rows lost most of their goodput from 64 to 5,000 sessions, because the holder of a hot row joined the end
of its next row's queue. Row queues are now sorted by the earliest wait of a transaction, or of one that it blocks.
