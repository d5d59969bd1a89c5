package limits

// LeastHistory is the shortest period after which entries expire. A shard remembers a request id for that long, and its result is in its entry.
// Only a test lowers it.
var LeastHistory = 2 * RequestMemory
