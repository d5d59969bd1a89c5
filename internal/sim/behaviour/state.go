package behaviour

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/tessel-freight/tessel/internal/sim/record"
)

const tallyBytes = 16

// state is one subject's.
type state struct {
	tally record.Tally
	// latest[stale:] is the newest bytes of its payloads. The rest is dropped now and then.
	latest []byte
	stale  int
}

func (s *state) add(payload []byte, limit int) {
	s.tally.Add(payload)
	if s.stale > limit/2 {
		s.latest = s.latest[:copy(s.latest, s.latest[s.stale:])]
	}
	s.latest = append(s.latest, payload[max(0, len(payload)-limit):]...)
	s.stale = max(0, len(s.latest)-limit)
}

func (s *state) MarshalBinary() ([]byte, error) {
	latest := s.latest[s.stale:]
	return append(s.tally.AppendReply(make([]byte, 0, tallyBytes+len(latest))), latest...), nil
}

func (s *state) UnmarshalBinary(data []byte) error {
	if len(data) < tallyBytes {
		return errors.New("the state is cut short")
	}
	*s = state{
		tally:  record.Tally{Count: binary.LittleEndian.Uint64(data), Hash: binary.LittleEndian.Uint64(data[8:])},
		latest: bytes.Clone(data[tallyBytes:]),
	}
	return nil
}
