package shard

// CountDue counts the timers and deadlines that fall due in a span of wall time and have not fired, up to a number.
func CountDue(tables Reader, fromUnixMS, toUnixMS int64, most int) (count int, err error) {
	err = guard(func() {
		viewOf(tables).scan(dueKey(fromUnixMS), dueKey(toUnixMS), func(_, _ []byte) bool {
			count++
			return count < most
		})
	})
	return count, err
}
