package pb

// TimelineQuery asks a shard for its Timeline.
func TimelineQuery() *Query { return &Query{Query: &Query_Timeline{Timeline: true}} }
