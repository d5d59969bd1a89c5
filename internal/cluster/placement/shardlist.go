package placement

import (
	"fmt"
	"strings"
)

// ShardList names some shards, which must be in rising order: "shard 4", or "shards 0-2, 7".
func ShardList(shards []uint32) string {
	if len(shards) == 1 {
		return fmt.Sprint("shard ", shards[0])
	}
	var ranges []string
	for len(shards) > 0 {
		count, text := 1, fmt.Sprint(shards[0])
		for count < len(shards) && shards[count] == shards[count-1]+1 {
			count++
		}
		if count > 1 {
			text += fmt.Sprint("-", shards[count-1])
		}
		ranges, shards = append(ranges, text), shards[count:]
	}
	return "shards " + strings.Join(ranges, ", ")
}
