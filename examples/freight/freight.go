// Package freight is a container terminal in four kinds of subject. A vessel starts a job for
// each container. A job offers its move to a tractor, the tractor commits to it, and the container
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
	// From is where a driverless vehicle fetches the container. Without it, the haul alone is the whole move.
	From string `json:"from,omitempty"`
}

// Vehicle is a tractor's way to its wheels.
type Vehicle struct{ Drive, Halt tessel.Performer[Move] }

// Kinds returns the kinds, ready for a server, a worker or a tractor with a driver. crane carries out the hauls.
// Without a Check, the job of a dead tractor waits for a person.
func Kinds(crane tessel.Performer[Move]) ([]tessel.Hostable, error) {
	absent := tessel.Performer[Move]{Do: func(context.Context, tessel.Call[Move]) ([]byte, error) {
		return nil, tessel.Failed(errors.New("this host controls no vehicle"))
	}}
	return Vehicle{Drive: absent, Halt: absent}.Kinds(crane)
}

// Kinds returns the kinds for the tractor that controls this vehicle.
func (v Vehicle) Kinds(crane tessel.Performer[Move]) ([]tessel.Hostable, error) {
	tractors, err := Tractors.Bind(Haul.With(crane), Drive.With(v.Drive), Halt.With(v.Halt))
	if err != nil {
		return nil, err
	}
	if crane.Check == nil {
		crane.Check = func(context.Context, tessel.Call[Move]) ([]byte, error) {
			return nil, errors.New("the crane cannot be asked")
		}
	}
	jobs, err := Jobs.Bind(CheckHaul.With(crane.Check))
	if err != nil {
		return nil, err
	}
	return []tessel.Hostable{jobs, Containers, tractors, Vessels}, nil
}
