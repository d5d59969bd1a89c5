package replica

import "github.com/tessel-freight/tessel/internal/pb"

// withSurvivors keeps a subject from being suspected for hosts that were only frozen, cut off or overtaken.
// It judges anew at each load, since a process may fall silent some time before it ends.
func (r *Replica) withSurvivors(answer *pb.Answer) *pb.Answer {
	image := answer.GetImage()
	if image.GetFallen() != nil && !r.Roster.Died(image.Fallen) {
		image.Fallen = nil
	}
	for _, trial := range image.GetTrials() {
		for _, host := range trial.Hosts {
			if !r.Roster.Died(host) {
				trial.Survivors++
			}
		}
	}
	return answer
}
