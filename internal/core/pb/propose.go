package pb

import "sync/atomic"

// Alone adapts one encoded command to what takes a batch. done gets nil if the batch gets no results.
func Alone(command []byte, done func(*Result)) ([][]byte, func([]*Result)) {
	return [][]byte{command}, func(results []*Result) { done(First(results)) }
}

// First returns the result of a batch with one command, or nil if it has none.
func First(results []*Result) *Result {
	if len(results) == 0 {
		return nil
	}
	return results[0]
}

// SubmitEach adapts a batch that this process encoded to what takes one command at a time.
func SubmitEach(commands [][]byte, done func([]*Result), submit func(*Command, func(*Result))) {
	results := make([]*Result, len(commands))
	var answered atomic.Int64
	for i, encoded := range commands {
		c := new(Command)
		_ = c.UnmarshalVT(encoded) // It cannot fail.
		submit(c, func(result *Result) {
			if results[i] = result; answered.Add(1) == int64(len(results)) {
				done(results)
			}
		})
	}
}
