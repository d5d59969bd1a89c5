package freight

import (
	"time"

	"github.com/tessel-freight/tessel"
)

// DriveSilence is how long a vehicle may say nothing of its drive. VDA 5050 has it speak every 30 s.
const DriveSilence = 2 * time.Minute

// Drive is the action of fetching a container and bringing it under its crane. The vehicle
// accepts the order and reports later, so a restart puts it in no doubt. It ignores an order that it already has.
var Drive = tessel.Action(Tractors, "drive", func(d *tessel.Decision, t Tractor, _ tessel.Outcome[Move]) {
	t.Drive = ""
	advance(d, t)
}).OnBoard().Deduplicated().ReportsWithin(DriveSilence).OnOverdue(onDriveOverdue)

// Halt is the action of stopping the vehicle. The tractor takes no job until it is settled, so a repeat cannot stop a later drive.
var Halt = tessel.Action(Tractors, "halt", func(d *tessel.Decision, t Tractor, _ tessel.Outcome[Move]) {
	t.Halt = ""
	advance(d, t)
}).StartsOffline()

func onDriveOverdue(d *tessel.Decision, t Tractor, drive tessel.Owed[Move]) {
	reportLate.Tell(d, t.Job, struct{}{})
	t.Halt = Halt.Owe(d, drive.Payload)
	advance(d, t)
}
