package freight

import "github.com/tessel-freight/tessel"

// Container is the state of a container.
type Container struct {
	Place string `json:"place"`
}

// Location is a place in the terminal, such as "crane 14".
type Location struct {
	Place string `json:"place"`
}

// Containers is the kind "container".
var Containers = tessel.Define[Container]("container")

// Placed is the event of a container being put down.
var Placed = tessel.Event(Containers, "placed", func(c *Container, at Location) { c.Place = at.Place })

// Place says where a container is now, and replies with where it was.
var Place = tessel.CommandWithReply(Containers, "place", func(d *tessel.Decision, c Container, at Location) (Location, error) {
	if at.Place == "" {
		return Location{}, tessel.Refuse("invalid", "the place is missing")
	}
	Placed.Record(d, at)
	return Location(c), nil
})
