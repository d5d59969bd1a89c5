package replica

import "github.com/tessel-freight/tessel/internal/shard"

// Owed counts a shard's unsettled commitments, if this server leads it.
func (s *Set) Owed(id uint32) shard.Owed {
	r := s.Get(id)
	if r == nil || r.tenure.Load() == nil {
		return shard.Owed{}
	}
	owed, _ := r.state.Owed(r.Clock.Now()) // A store that fails ends the server.
	return owed
}
