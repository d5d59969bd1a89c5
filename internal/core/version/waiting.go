package version

// Waiting lists the fixes and features that a site of a format gains only when its upgrade to Current is finished.
// `tessel upgrade status` shows each as it is written here.
func Waiting(format uint32) (list []string) {
	for next := uint32(Current); next > format; next-- {
		list = append(list, gains[next]...)
	}
	return list
}

var gains = map[uint32][]string{5: gainsOf5, 6: gainsOf6, 7: gainsOf7}

var gainsOf7 = []string{
	// Outside systems and calls.

	// Rulings and tractors.

	// Snapshots.

	// Replicas.
	"A second replica confirms each grant of a key, and each answer that nothing was found.",

	// Recovery.

	// Backups.
}

var gainsOf6 = []string{
	// Commitments and their handlers.
	"Nothing overtakes a report that waits at the site. Until then a tractor, a repeat or a ruling can, which may free its key or order the work again.",
	"Handlers that each retire a subject all have their decisions saved. Until then they wait for each other, and a parked request that retires is refused.",
	"A release records its key's spelling and its address. Until then a change of `quote_key` or `url` during a doubt may repeat the action.",
	"A call's late answer keeps its `Retry-After` or its contradiction, and contradictions show in the status.",
	"A pending ruling that lapses, or cancels work that was reported on board, shows as a contradiction.",
	"A hung outcome handler has its last try after two minutes, and not after a second.",
	"A check's finding outlasts a move. Until then only a `done` that contradicts a ruling does, with the basis `REPORT`.",
	"`WORKING` and `FAILED` count on a harmless action's earlier call. Until then they are strays.",
	"Work that is accepted while most clocks are ahead is in doubt after its span of silence. Until then it waits for the date that they gave it.",
	"No ruling without `report_by` lands on a second doubt, and large reports have a bound in an inbox.",
	"A retired subject's queued request keeps its outcome when it is discarded.",

	// Tractors.
	"A takeover loses no `DONE` on an action that started offline, and a key that rejected steps closed cancels no halt.",
	"An old `WORKING` from a tractor ends no doubt. Until then a docked tractor with no link refuses one.",
	"A takeover loses no finding of a tractor's checks, and no wait that a target asked of it.",
	"A tractor with no link runs the handlers that a stop or a rest put off. Until then they wait for its link, and so do their halts.",
	"A failed handler stays listed while its tractor is offline.",
	"An action that starts offline, and is in doubt at its latest start, is given up.",

	// States.
	"A subject keeps its snapshots when it retires, and the deaths that reading it causes are counted.",

	// Replicas.
	"Stored rows have checksums, and replicas check their leader's reading of sealed keys.",
	"Used keys that version 5 left out of a sealed file are put back.",
	"A shard outlives a room that dies while a replica moves within it.",

	// Recovery.
	"A ruling can cancel failed work after a loss, and keep what follows from it in doubt.",
	"After an abandonment, a server refuses the undated retry of a tractor's rejected request. Until then only the tractor does.",
	"A cancel in the unsaved steps that an abandonment keeps frees no key.",
	"A shard records that it has claimed its keys again after an abandonment. Until then each new leader does so.",
	"A lost segment that only abandoned servers had holds up no removal or backup.",
	"Messages are taken from a site that was restored and later founded anew. Until then they wait.",
}

var gainsOf5 = []string{
	// Commitments and their actions.
	"A commitment can name a destination, so that a dead crane holds up no other of its action.",
	"A commitment shows why its last call or check failed.",
	"An outside system can accept a long action and report on it later. Until then a request that owes one is refused.",
	"Steps and commitments cost less, and settled commitments leave the live state.",
	"Old keys leave the live state, so that rebuilding a server takes no longer as they pile up.",
	"A wait that a target asks of a linked tractor outlasts a takeover or a lapse.",

	// Requests, messages and hosts.
	"A subject's state can be read through the API.",
	"A subject can be retired.",
	"An outcome or overdue handler that hangs gets its one more try, even if a move had cut it short before.",

	// Tractors.
	"A tractor fires timers and deadlines on board. Until then they wait for its link.",
	"An action can start after another, at a time, before a latest start, or offline.",

	// Raft and replicas.
	"The setting `room` keeps a shard's replicas in different server rooms. Until then it places nothing.",
	"On a site of over eight servers, one that leads more shards keeps fewer replicas, so that it does not set the peak.",

	// Recovery and membership.
	"`server abandon` puts pending work in doubt, and refuses dated retries. Until then they run again, and may repeat an action.",
	"`server abandon` loses no message of the unsaved steps that it keeps. Until then a receiver may drop one as a repeat.",
}
