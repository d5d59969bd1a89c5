package behaviour

import (
	"encoding/binary"
	"encoding/json"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/internal/sim/record"
)

// If a plan asks for that, half of the messages are questions. A question's data is a message's and then the time that its step was meant for.
// All else follows from a hash of that: how long it waits, whether it hears a late answer, and whether it is answered or refused, at once or later.

// The shorter spans often end before the answer comes.
var spans = [...]time.Duration{time.Millisecond, 30 * time.Millisecond, 300 * time.Millisecond, 3 * time.Second}

type question struct {
	meant time.Time
	dice  uint64
}

func questionIn(data blob) question {
	return question{time.Unix(0, int64(binary.LittleEndian.Uint64(data[mailBytes:]))), xxhash.Sum64(data[:mailBytes])}
}

// roll gives a choice of its own for each n.
func (q question) roll(n int) uint64 { return q.dice >> (4 * n) % 4 }

func (q question) refused() bool { return q.roll(1) == 0 }

// desk has the commands that are asked. A late reply to the first reaches its asker's handler, and one to the second returns.
type desk struct {
	asked  [2]*tessel.CommandType[blob, blob]
	answer *tessel.CommandType[blob, tessel.None]
}

func defineDesk(kind *tessel.Kind[state], noted *tessel.EventType[blob]) *desk {
	k := new(desk)
	for i, name := range []string{"question", "claim"} {
		k.asked[i] = tessel.CommandWithReply(kind, name, func(d *tessel.Decision, _ state, data blob) (blob, error) {
			switch q := questionIn(data); {
			case q.roll(0) < 2:
				kept, _ := json.Marshal(d.AnswerLater())
				k.answer.Schedule(d, record.AnswerTimer(data[:mailBytes]), q.meant.Add(spans[q.roll(2)]), slices.Concat(data, kept))
			case q.refused():
				return nil, tessel.Refuse(record.Unwelcome, "as drawn")
			}
			noted.Record(d, data)
			return record.ReplyTo(data), nil
		})
		tessel.OnAnswer(kind, k.asked[i], func(d *tessel.Decision, _ state, a tessel.Answer[blob, blob]) {
			if a.TimedOut {
				noted.Record(d, firing(a.Question))
			} else {
				noted.Record(d, record.Heard(a.Question, a.Reply, a.Refusal.GetCode()))
			}
		})
		tessel.OnReturned(kind, k.asked[i], func(d *tessel.Decision, _ state, r tessel.Returned[blob]) { noted.Record(d, r.Reply) })
	}
	tessel.OnLateAnswer(kind, k.asked[0], func(d *tessel.Decision, _ state, late tessel.LateAnswer[blob]) {
		if late.Refusal == nil {
			noted.Record(d, late.Reply)
		}
	})
	k.answer = tessel.Command(kind, "answer", func(d *tessel.Decision, _ state, data blob) error {
		var kept tessel.Question
		asked, command := data[:mailBytes+8], k.asked[0]
		if err := json.Unmarshal(data[len(asked):], &kept); err != nil {
			return err
		} else if kept.Command != command.Name() {
			command = k.asked[1]
		}
		if noted.Record(d, firing(data)); questionIn(asked).refused() {
			command.Refuse(d, kept, record.Unwelcome, "as drawn")
		} else {
			command.Answer(d, kept, record.ReplyTo(asked))
		}
		return nil
	})
	return k
}

// ask reports whether it has made a question of a message.
func (k *desk) ask(d *tessel.Decision, to string, message []byte, meant record.Time) bool {
	data := binary.LittleEndian.AppendUint64(message, uint64(meant))
	q := questionIn(data)
	if q.roll(3) < 2 {
		return false
	}
	// It goes by the caller's clock, as a timer does.
	k.asked[q.roll(4)%2].Ask(d, to, data, max(q.meant.Add(spans[q.roll(5)]).Sub(d.Now()), time.Millisecond))
	return true
}
