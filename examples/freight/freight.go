// Package freight is a container terminal in three kinds of subject. A job
// offers its move to a tractor, the tractor commits to it, and the container
// keeps track of where it is.
package freight

import (
	"time"

	"github.com/tessel-freight/tessel"
)

// Move is "move container K-4471 to crane 14 by 10:42".
type Move struct {
	Container string    `json:"container"`
	Crane     string    `json:"crane"`
	By        time.Time `json:"by,omitzero"`
}

// Kinds returns the three kinds, ready for a server or a worker. drive carries out the moves.
func Kinds(drive tessel.Performer[Move]) ([]tessel.Hostable, error) {
	tractors, err := Tractors.Bind(Haul.With(drive))
	if err != nil {
		return nil, err
	}
	return []tessel.Hostable{Jobs, Containers, tractors}, nil
}
