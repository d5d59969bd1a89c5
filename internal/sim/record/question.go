package record

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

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
func AnswerTimer(question []byte) string {
	return fmt.Sprintf("%s%x", answerTimer, xxhash.Sum64(question))
}

const answerTimer = "answer-"

// MailBytes is the size of a message's data. A question's has that, and then the Time that its step was meant for.
const MailBytes = TagBytes + 8

// AskedAt returns that time from the data of such a timer, which begins with the question's. It is 0 for any other timer.
func AskedAt(timer string, data []byte) Time {
	if !strings.HasPrefix(timer, answerTimer) || len(data) < MailBytes+8 {
		return 0
	}
	return Time(binary.LittleEndian.Uint64(data[MailBytes:]))
}
