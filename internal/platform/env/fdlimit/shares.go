// Package fdlimit keeps a process within its limit of file descriptors. Each use has a share
// of its own, so that a crowd of callers cannot take the one that the log needs next.
package fdlimit

import (
	"fmt"
)

const (
	// Least is the lowest limit under which a process starts.
	Least = 256
	// One in reserveShare is left for listeners, files that are being written, and the rest of the program.
	reserveShare = 8
	leastReserve = 64
	// ample is more than any use but actions needs.
	ample = 8192
	// actionCost allows for a name's look-up, and for dialling IPv4 and IPv6 at once.
	actionCost = 2
)

// Shares says how many of each a process may have open. Zero leaves a use to its own limit.
type Shares struct {
	// Callers counts connections to the API, tractors' links among them.
	Callers int
	// Accepted counts connections to the peer port, and Dialled those made to others'.
	Accepted, Dialled int
	// Files counts those of the store and the log that stay open.
	Files int
	// Actions counts the actions and checks under way, over all kinds.
	Actions int
}

// The weights of the uses, for each sort of process.
var (
	Server  = Shares{Callers: 9, Accepted: 5, Dialled: 5, Files: 6, Actions: 5}
	Worker  = Shares{Dialled: 1, Actions: 1}
	Tractor = Shares{Callers: 1, Actions: 1}
)

// Divide shares a limit out by weights. A limit of zero is none.
func Divide(limit int, weights Shares) (Shares, error) {
	if limit == 0 {
		return Shares{}, nil
	}
	if limit < Least {
		return Shares{}, fmt.Errorf("this process may open only %d files, and needs at least %d; raise its limit (ulimit -n, or LimitNOFILE for systemd)", limit, Least)
	}
	free := limit - max(limit/reserveShare, leastReserve)
	whole := weights.Callers + weights.Accepted + weights.Dialled + weights.Files + weights.Actions
	part := func(weight int) int { return min(free/whole*weight, ample) }
	s := Shares{Callers: part(weights.Callers), Accepted: part(weights.Accepted), Dialled: part(weights.Dialled), Files: part(weights.Files)}
	s.Actions = (free - s.Callers - s.Accepted - s.Dialled - s.Files) / actionCost
	return s, nil
}

// Tight reports whether callers get fewer connections than they would under a higher limit.
func (s Shares) Tight() bool { return s.Callers > 0 && s.Callers < ample }
