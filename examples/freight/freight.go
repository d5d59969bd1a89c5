// Package freight is a container terminal in three kinds of subject. A job
// offers its move to a tractor, the tractor commits to it, and the container
// keeps track of where it is. If a move is overdue and its tractor is silent,
// the job asks the crane, and gives what is not done to another tractor.
package freight

import (
	"context"
	"errors"
	"time"

	"github.com/tessel-freight/tessel"
)

// Move is "move container K-4471 to crane 14 by 10:42".
type Move struct {
	Container string    `json:"container"`
	Crane     string    `json:"crane"`
	By        time.Time `json:"by,omitzero"`
}

// Kinds returns the three kinds, ready for a server, a worker or a tractor. drive carries out the moves.
// Without a Check, the job of a dead tractor waits for a person.
func Kinds(drive tessel.Performer[Move]) ([]tessel.Hostable, error) {
	tractors, err := Tractors.Bind(Haul.With(drive))
	if err != nil {
		return nil, err
	}
	if drive.Check == nil {
		drive.Check = func(context.Context, tessel.Call[Move]) ([]byte, error) {
			return nil, errors.New("the crane cannot be asked")
		}
	}
	jobs, err := Jobs.Bind(CheckHaul.At(drive))
	if err != nil {
		return nil, err
	}
	return []tessel.Hostable{jobs, Containers, tractors}, nil
}
