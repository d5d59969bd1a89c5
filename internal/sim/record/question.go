package record

import "slices"

// A subject records a Question and replies with its data. It refuses one that is Unwelcome, with that as the code.
const (
	Question  = "question"
	Unwelcome = "unwelcome"
)

// Answered is the event that the handler of an answer records: the question's data, and all else that it was given.
func Answered(question, reply []byte, refusal string, timedOut bool) []byte {
	event := slices.Concat(question, reply, []byte(refusal))
	if timedOut {
		event = append(event, "timed out"...)
	}
	return event
}
