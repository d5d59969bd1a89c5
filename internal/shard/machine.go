// Package shard is a shard's state machine: a pure function of its log. It
// checks every step against the subject's epoch, chain and commitments, so that
// a stale or faulty host cannot break a promise.
//
// Each command is checked in full before anything is written, so a refused one
// changes nothing, and each is harmless when it is repeated, however late.
package shard

import (
	"cmp"
	"slices"
	"sync"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/shard/opentable"
)

// maxCommandBytes leaves room for the largest snapshot, and bounds every row.
const maxCommandBytes = limits.SnapshotBytes + 64<<10

// mostLaneBytes holds 65,536 lanes. Clients come and go, so a large cache would fill with dead ones.
const mostLaneBytes = 4 << 20

// Applied is what some batches did.
type Applied struct {
	// Results is indexed by batch and command. None is nil.
	Results [][]*pb.Result
	// Hashes is indexed alike. It has the hash of each step that was accepted.
	Hashes [][]chain.Hash
	// RunningSums has the running checksum after each batch.
	RunningSums []uint64
	// Appended lists the subjects whose journals grew, perhaps with repeats.
	Appended []string
	// Settled has the hashes of the ids of the commitments that were settled, perhaps with repeats.
	Settled []subject.Hash
	// Handled counts the new entries that handle a request, a message or a timer.
	Handled uint64
	// RefusedMessages counts those that refuse a message, and DroppedMessages the messages that retired subjects dropped.
	RefusedMessages, DroppedMessages uint64
	// Timeouts and Returns count the steps that handle a question's timeout, and a reply that has come back.
	Timeouts, Returns uint64
	// Stirred lists the subjects whose inboxes grew, or that were handed or taken
	// over with work pending, perhaps with repeats.
	Stirred []string
	// Dismissed lists the subjects that the shard retired while they had holders.
	Dismissed []Dismissal
	// RunEnded says that a run ended. Sweep finds the subjects that it left with work pending.
	RunEnded bool
	// Claims lists the new claims that found their queues empty.
	Claims []LoneClaim
	// Outgoing lists the other outgoing queues that were empty and no longer are, those for keys that grew, and those that lost messages to a discard.
	Outgoing []Queue
	// Sealed lists the new segments.
	Sealed []*pb.Segment
	// Lacking says that some result lists what its command lacks.
	Lacking bool
	// Restoring says that a restore is not done. Its batch must be applied again, before any other.
	Restoring bool

	lists *appliedLists
}

// appliedLists is memory for the lists of an Applied that have an item for most steps.
type appliedLists struct {
	hashes   []chain.Hash
	appended []string
	settled  []subject.Hash
	claims   []LoneClaim
}

var spareLists = sync.Pool{New: func() any { return new(appliedLists) }}

// Recycle lets a later call of Apply use the memory of Hashes, Appended, Settled and Claims. It need not be called.
func (a *Applied) Recycle() {
	if lists := a.lists; lists != nil {
		clear(a.Appended)
		clear(a.Claims)
		lists.appended, lists.settled, lists.claims = a.Appended[:0], a.Settled[:0], a.Claims[:0]
		a.Hashes, a.Appended, a.Settled, a.Claims, a.lists = nil, nil, nil, nil, nil
		spareLists.Put(lists)
	}
}

// roomFor returns an Applied that has a place for each command of some batches.
func roomFor(batches []*pb.Batch) Applied {
	commands := 0
	for _, batch := range batches {
		commands += len(batch.GetCommands())
	}
	lists := spareLists.Get().(*appliedLists)
	lists.hashes = slices.Grow(lists.hashes[:0], commands)[:commands]
	a := Applied{Results: make([][]*pb.Result, len(batches)), Hashes: make([][]chain.Hash, len(batches)), RunningSums: make([]uint64, len(batches))}
	a.lists, a.Appended, a.Settled, a.Claims = lists, slices.Grow(lists.appended, commands), lists.settled, lists.claims
	results, hashes := make([]*pb.Result, commands), lists.hashes
	for i, batch := range batches {
		n := len(batch.GetCommands())
		a.Results[i], results = results[:n:n], results[n:]
		a.Hashes[i], hashes = hashes[:n:n], hashes[n:]
	}
	return a
}

// applying is what all parts of a machine know of the batch that is being applied.
type applying struct {
	// wallUnixMS is the leader's clock.
	wallUnixMS     int64
	term, forcings uint64
	format         uint32
	wallDoubtMS    uint32
	// expiry is the shard's row, or nil.
	expiry *pb.ExpiryRow
	// unproven is as in pb.Batch.
	unproven bool
	// indexesDestinations says that some batch has had destinationsAreIndexed. Rows are written back between batches too.
	indexesDestinations bool
	// mirrors says that this is a Mirror's machine.
	mirrors bool
	// applied gathers what this call of Apply has done.
	applied Applied
	// uploadSent is as in datingBy.
	uploadSent *tesselv1.Uptime
}

// common is what every part of a machine may use: the rows, the heads and the batch.
type common struct {
	*view
	rowWriter
	applying
	// reachedUnixMS is the wall clock of the last batch that had one, or 0 before format 5. Any history that the shard loses comes after it.
	reachedUnixMS int64
	// spare is nil between calls of Apply.
	spare    *spares
	archived uint64
	// restored is nil unless the shard's site comes from a backup.
	restored  *pb.Restoration
	deferrers []deferrer

	labelCache labelCache
}

// Machine applies one shard's log. It is not safe for concurrent use.
//
// It judges commands, and has its parts carry them out. A part calls only those above it here, and never the machine.
type Machine struct {
	common
	rules  uint32
	tenure tenure

	alarms      alarmIndex
	retries     retryIndex
	keys        keyRegistry
	commitments commitmentStore
	inboxes     inboxStore
	parking     parkingStore
	requests    requestStore
	outboxes    outboxStore
	schedule    timerStore
	runs        runStore
	recovery    recovery
}

// Open returns the machine for some tables, which are empty for a new shard.
func Open(tables Reader) (*Machine, error) {
	m := new(Machine)
	err := guard(func() {
		m.assemble(newView(tables))
		m.loadRules()
		m.loadReached()
		m.loadTenure()
		m.expiry = m.expiryRow()
		m.loadRunningSum()
		m.loadArchived()
		m.runs.loadRuns()
		m.loadSegments()
		m.restored = m.restoration()
		m.alarms.tighten()
		m.retries.findNext()
		m.commitments.loadShedding(&m.clock)
		m.commitments.loadFalseOrigins()
		m.tables = nil
	})
	return m, err
}

// assemble gives a view its caches, and each part what it needs of the others.
func (m *Machine) assemble(v *view) {
	v.heads, v.lanes, v.commitments.open = newHeads(&m.rowWriter), newLanes(&m.rowWriter), new(opentable.Table)
	v.timerCache, v.buffered = new(timerCache), new(recentRows)
	m.rowWriter = rowWriter{buffer: v.buffered, timerCopies: v.timerCache, rules: &m.rules}
	m.view, m.deferrers = v, []deferrer{v.heads, v.lanes, recentWriter{&m.rowWriter}}
	rows := rowStore{&v.rowReader, &m.rowWriter}
	m.alarms = alarmIndex{rows, dueBound{unixMS: earliest, loose: true}}
	m.retries = retryIndex{rowStore: rows, clock: &v.clock}
	m.keys = keyRegistry{keyRows: keyRows{rows, &v.history, new(keyFilter)}, applying: &m.applying, view: v}
	m.commitments = commitmentStore{
		commitmentReader: v.commitments, out: &m.rowWriter, applying: &m.applying, alarms: &m.alarms, retries: &m.retries, history: &v.history, refillFrom: unsettledTable.key(),
	}
	m.deferrers = append(m.deferrers, &m.commitments)
	c := &m.common
	m.inboxes = inboxStore{common: c}
	m.parking = parkingStore{common: c, inboxes: &m.inboxes, retries: &m.retries}
	m.requests = requestStore{common: c, parking: &m.parking, retries: &m.retries}
	m.outboxes = outboxStore{common: c, commitments: &m.commitments, inboxes: &m.inboxes, claims: unwrittenClaims{out: &m.rowWriter}}
	m.deferrers = append(m.deferrers, &m.outboxes.claims)
	m.schedule = timerStore{common: c, commitments: &m.commitments, alarms: &m.alarms, inboxes: &m.inboxes, parking: &m.parking}
	m.runs = runStore{common: c, commitments: &m.commitments, inboxes: &m.inboxes, retries: &m.retries}
	m.recovery = recovery{common: c, commitments: &m.commitments, inboxes: &m.inboxes, outboxes: &m.outboxes, parking: &m.parking, runs: &m.runs, schedule: &m.schedule}
}

// Apply applies batches to the tables, which must hold what the last call left,
// and keeps about cacheBytes of rows in memory. After an error, neither the
// machine nor what it wrote in this call may be used.
func (m *Machine) Apply(tables Tables, batches []*pb.Batch, cacheBytes int) (Applied, error) {
	applied, err := m.ApplyDeferring(tables, batches, cacheBytes)
	if err != nil {
		return Applied{}, err
	}
	return applied, m.WriteBack(tables, Everything)
}

// ApplyDeferring is Apply, but the tables may lack some changes until WriteBack.
func (m *Machine) ApplyDeferring(tables Tables, batches []*pb.Batch, cacheBytes int) (Applied, error) {
	m.tables, m.target, m.spare = tables, tables, sparePool.Get().(*spares)
	m.buffered.beginApply()
	defer func() {
		sparePool.Put(m.spare)
		m.buffered.endApply()
		m.tables, m.target, m.applied, m.spare = nil, nil, Applied{}, nil
		// They point into the last batch, and queries from memory would read them.
		m.history.excerpts, m.history.findings = nil, nil
	}()
	err := guard(func() {
		clock, reached, sum, keys := m.clock, m.reachedUnixMS, m.runningSum.sum, m.history.keys
		m.applied = roomFor(batches)
		for i, batch := range batches {
			m.applyBatch(batch, m.applied.Results[i], m.applied.Hashes[i], cacheBytes)
			m.applied.RunningSums[i] = m.runningSum.sum
		}
		// Replicas differ in how many batches they apply at once, so these writes leave no running checksum.
		m.runningSum.follow(0)
		if m.clock != clock || m.reachedUnixMS != reached {
			m.saveClocks()
		}
		if m.history.keys != keys {
			m.saveKeyGenerations()
		}
		if m.runningSum.sum != sum {
			m.put(runningSumTable.key(), encodeNumber(m.runningSum.sum))
		}
		m.alarms.tighten()
	})
	if err != nil {
		return Applied{}, err
	}
	return m.applied, nil
}

// Clock is the shard's clock, in milliseconds.
func (m *Machine) Clock() uint64 { return m.clock }

func (m *Machine) loadReached() {
	if row, _ := m.get(clockTable.key()); len(row) > numberBytes {
		m.reachedUnixMS = int64(decodeNumber(row[numberBytes:]))
	}
}

func (m *Machine) saveClocks() {
	row := rowKey{}.number(m.clock)
	if m.reachedUnixMS != 0 {
		row = row.number(uint64(m.reachedUnixMS))
	}
	m.put(clockTable.key(), row)
}

// HeadBytes is about how much memory the cached heads take.
func (m *Machine) HeadBytes() int {
	return m.heads.cached.Size()
}

func (m *Machine) applyBatch(batch *pb.Batch, results []*pb.Result, hashes []chain.Hash, cacheBytes int) {
	if !rowsAreWrittenBack.isIn(batch.GetFormat()) {
		m.writeBack(Everything)
	}
	m.runningSum.follow(batch.GetFormat())
	m.commitments.beginBatch(cacheBytes / 4)
	earlierRules := m.rules
	m.adoptRules(batch.GetFormat())
	m.noteTenure(batch)
	m.advanceClock(batch.GetClockMs())
	m.buffered.waits, m.buffered.now = m.defers(), m.clock
	if outage := batch.GetOutageMs(); outage > 0 {
		m.put(outageTable.key(), encodeNumber(outage))
		m.memo.outage = outage
	}
	m.wallUnixMS, m.term, m.forcings = batch.GetWallUnixMs(), batch.GetTerm(), batch.GetForcings()
	m.wallDoubtMS = batch.GetWallDoubtMs()
	m.unproven = batch.GetUnproven() && (m.follows(unprovenStepsAreCut) || CoversFormatFour(batch.GetAbandonedIn()))
	m.beginBatch(batch)
	if !oldDeliveriesAreSought.isIn(earlierRules) && m.follows(oldDeliveriesAreSought) {
		m.outboxes.markSentByFirstRelease()
	}
	if !fulfilledCommitmentsFold.isIn(earlierRules) && m.follows(fulfilledCommitmentsFold) {
		m.commitments.beginShedding()
	}
	if !falseOriginsAreNoted.isIn(earlierRules) && m.follows(falseOriginsAreNoted) && m.subjectFrom(nameTable.key(), "") != "" {
		m.commitments.noteFalseOrigins() // Earlier formats kept no track.
	}
	if batch.GetRestore() != nil {
		if m.applied.Restoring = !m.recovery.restore(batch.Restore, earlierRules); m.applied.Restoring {
			return
		}
	}
	m.recovery.recallRestoration(batch)
	m.recovery.followAbandonment(batch)
	for done := 0; done < len(results); {
		window := m.decodeAhead(batch.Commands[done:])
		for i := range window {
			next := &window[i]
			m.history.command = done
			results[done], hashes[done] = cmp.Or(m.applyCommand(next), pb.Accepted), next.prepared.hash
			if m.history.lacks != nil {
				results[done] = m.withLacks(results[done])
			}
			m.heads.endCommand()
			done++
		}
	}
	// A comparison bears no term, so what it put in an inbox would miss the leap of sequences.
	if most := mostAlarms(batch); most > 0 && (batch.GetCompare() == nil || !m.follows(comparisonsFireNothing)) {
		m.alarms.fireDue(m.wallUnixMS-int64(batch.WallDoubtMs), most, m.schedule.fire)
		m.fireRetries()
		m.shedSome()
	}
	m.heads.endCommand()
	m.lanes.present = laneName{}
	m.trim(cacheBytes)
}

func (m *Machine) trim(cacheBytes int) {
	laneBytes := laneRoom(cacheBytes)
	m.lanes.Trim(laneBytes)
	m.timerCache.trim(cacheBytes / 4)
	recentWriter{&m.rowWriter}.trim(cacheBytes / 8)
	left := cacheBytes - laneBytes - m.commitments.open.Size() - m.timerCache.bytes
	m.labelCache.trim(max(left-m.HeadBytes(), cacheBytes/16)) // Every step needs its head, so those come first.
	m.heads.cached.Trim(left - m.labelCache.bytes)
}

// applyCommand, like the rules that it calls, returns nil if it has neither an objection nor anything to add.
func (m *Machine) applyCommand(next *decoded) *pb.Result {
	if next.refused != nil {
		return refuse(next.refused)
	}
	if next.prepared.Step != nil {
		return m.judge(&next.prepared, false)
	}
	switch c := next.command.Command.(type) {
	case *pb.Command_Upload:
		return m.upload(c.Upload)
	case *pb.Command_Snapshot:
		return refuse(m.saveSnapshot(c.Snapshot))
	case *pb.Command_KindChanges:
		return refuse(m.noteKindChanges(c.KindChanges))
	case *pb.Command_Post:
		return m.post(c.Post)
	case *pb.Command_Confirm:
		return m.confirm(c.Confirm)
	case *pb.Command_Fence:
		return refuse(m.fence(c.Fence))
	case *pb.Command_Takeover:
		return refuse(m.takeover(c.Takeover))
	case *pb.Command_Retire:
		return m.retire(c.Retire)
	case *pb.Command_FireTimer:
		return refuse(m.schedule.fireTimer(c.FireTimer))
	case *pb.Command_BeginDecision:
		return m.beginDecision(c.BeginDecision)
	case *pb.Command_Deliver:
		return m.deliver(c.Deliver)
	case *pb.Command_Claims:
		return m.keys.grantFree(c.Claims)
	case *pb.Command_KeyStep:
		return refuse(m.stepKeys(c.KeyStep))
	case *pb.Command_KeysReclaimed:
		return refuse(m.recovery.noteReclaimed(c.KeysReclaimed))
	case *pb.Command_Unpark:
		return m.unpark(c.Unpark)
	case *pb.Command_DiscardMessages:
		return m.discardMessages(c.DiscardMessages)
	case *pb.Command_Refusals:
		return refuse(m.takeRefusals(c.Refusals))
	case *pb.Command_LateMessageRule:
		return refuse(m.setLateMessageRule(c.LateMessageRule))
	case *pb.Command_Trial:
		return refuse(m.trial(c.Trial))
	case *pb.Command_Sending:
		return refuse(m.outboxes.sending(c.Sending))
	case *pb.Command_Archived:
		m.setArchived(max(m.archived, c.Archived)) // A late repeat lowers nothing.
		return nil
	case *pb.Command_ArchiveMarked:
		m.put(markKey(c.ArchiveMarked), encodeNumber(1))
		m.memo.loss = m.readLoss()
		return nil
	case *pb.Command_GivenUpUnixMs:
		m.giveUp(c.GivenUpUnixMs)
		return nil
	case *pb.Command_KeepHistory:
		return refuse(m.keepHistory(c.KeepHistory))
	case *pb.Command_Expire:
		return refuse(m.expire(c.Expire))
	case *pb.Command_LossRuling:
		return refuse(m.recovery.ruleOnLoss(c.LossRuling))
	case *pb.Command_Delivered:
		return refuse(m.outboxes.delivered(c.Delivered))
	default:
		return refuse(errUnknownCommand)
	}
}

var errUnknownCommand = invalid("the command is empty or of an unknown kind")

// refuse makes a result of a refusal, or of none.
func refuse(why *tesselv1.Refusal) *pb.Result {
	if why == nil {
		return nil
	}
	return &pb.Result{Verdict: pb.Verdict_REFUSED, Refusal: why}
}

func invalid(format string, args ...any) *tesselv1.Refusal {
	return refusal.New(refusal.Invalid, format, args...)
}

func wrongState(format string, args ...any) *tesselv1.Refusal {
	return refusal.New(refusal.WrongState, format, args...)
}
