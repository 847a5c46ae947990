# Row locks by contention
