package env

import "github.com/cockroachdb/pebble/v2/vfs"

// DirectWrites tells OpenReadWrite that a file is written in order, with a flush after each write, and
// is not read through this handle. The real disk then bypasses the page cache, if the system allows it.
const DirectWrites vfs.DiskWriteCategory = "direct"
