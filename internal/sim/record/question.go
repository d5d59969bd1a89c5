package record

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// Unwelcome is the code by which a simulated subject refuses a question.
const Unwelcome = "unwelcome"

// ReplyTo is the reply to a question with that data. Its handler records the data, and one for a late or returned reply records that.
func ReplyTo(question []byte) []byte { return append(slices.Clip(question), '!') }

// Heard is the event by which a subject handles an answer in time. That for a timeout is a Firing of the question's data.
func Heard(question, reply []byte, refusalCode string) []byte {
	return slices.Concat(question, []byte{0}, reply, []byte(refusalCode))
}

// AnswerTimer names the timer by which a subject answers later.
func AnswerTimer(question []byte) string { return fmt.Sprintf("answer-%x", xxhash.Sum64(question)) }
