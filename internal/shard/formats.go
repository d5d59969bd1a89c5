package shard

import (
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/version"
)

// A rule is a change to some verdict or row. Its value is the first format that has it.
// A log can hold batches that an earlier release wrote, and a site writes the last release's
// format until its upgrade is finished. Replicas of that release must be matched.
type rule uint32

// follows reports whether the batch that is being applied is judged by a rule. That a command has a newer
// field is no proof, since an earlier release's leader logs the nested fields that it does not know.
func (a *applying) follows(r rule) bool { return r.isIn(a.format) }

func (r rule) isIn(format uint32) bool { return format >= uint32(r) }

// Commitments and their keys.
const (
	// A second ruling is refused, a report is weighed, a refused call frees its key, and a hand-back in doubt needs proof.
	commitmentsAreStrict rule = 2
	// A failed handler is tried again by the shard's clock, and not the leader's wall clock.
	retriesGoByTheShardsClock rule = 2
	// A commitment says that it was handed back after a doubt.
	handBacksAreNoted rule = 4
	// A commitment's row has the time at which it was opened.
	openingsAreTimed rule = 4
	// No claim is denied without the word of its holder's shard.
	denialsAskTheHolder rule = 4
	// The word that a key was given up counts only if it is about the present holder.
	onlyHoldersGiveUp rule = 5
	// Claims may come in batches.
	claimsAreBatched rule = 5
	// The rows about keys may be cut into generations, and sealed. Only this rule makes a cut, so what goes by those needs no other test.
	keysAreSealed rule = 5
	// A replica that can read the sealed keys goes by its own reading, and not by the leader's.
	readingsAreChecked rule = 6
	// A shard that had keys under format 5 records how far its commitments have claimed theirs again.
	usedKeysAreRechecked rule = 6
	// A step's result says that it released a commitment whose cancel waits.
	releasesHearOfCancels rule = 4
	// While an outside report waits, its commitment frees no key and starts no call, and no server ends its release.
	reportsAreNotOvertaken rule = 6
	// A change may be a setback, or say why a call failed.
	failuresAreNoted rule = commitment.NotesFailures
	// A release says how its key is written, and where its call goes.
	spellingsAreNoted rule = commitment.NotesSpellings
	// So does an open, and both may name their system.
	systemsAreNamed rule = commitment.NamesSystems
	// A promise's destination is a name.
	destinationsAreNames rule = commitment.HasDestinations
	// A commitment that is fulfilled without trouble leaves no row, and is read from the journal. Others are shed later.
	fulfilledCommitmentsFold rule = commitment.HasOrigins
	// A promise may have terms for its start, and a step may fire a timer without taking an item.
	startsHaveTerms rule = commitment.KnowsTerms
	// The outside system may accept an action's work, and report on it.
	actionsMayBeLong rule = commitment.KnowsLongActions
	// A call's late answer keeps its wait, and may contradict any settlement.
	lateAnswersAreKept rule = commitment.KeepsLateAnswers
	// Any report may speak for an earlier call of a harmless action.
	_ rule = commitment.HearsEarlierCalls
	// A check's finding may come as a report. It is taken out of a rejected step, and so is a wait.
	findingsAreKept rule = commitment.KeepsFindings
	// Word of work is dated in the inbox, and a row says that such word has ended a doubt which only the shard showed.
	wordOfWorkIsTraced rule = 6
	// The wait for a report also runs out by the shard's clock.
	silenceIsTimed rule = 6
	// The large reports in an inbox have a bound.
	largeReportsAreBounded rule = 6
	// Each contradiction is listed by its time, until a ruling dismisses it.
	contradictionsAreListed rule = 6
	// A ruling that lapses, or that cancels work which was reported meanwhile, leaves a contradiction.
	crossedRulingsShow rule = commitment.ShowsCrossedRulings
	// A shard records whether an id may name an entry that came after its opening.
	falseOriginsAreNoted rule = 7
	// A step may record a stop, and a cancel is news to work that has only missed a term.
	stopsAreRecorded rule = commitment.RecordsStops
	// The step that takes an echo's failure, which settles nothing, may put its accepted work in doubt.
	_ rule = commitment.DoubtsFailedEchoes
	// A ruling that has no effect stays in the inbox until a step records it.
	overtakenRulingsAreRecorded rule = 7
)

// Requests, inboxes and parked work.
const (
	// Each sender has its own share of an inbox.
	inboxesAreShared rule = 2
	// An id that ran with other content than was queued under it is marked so.
	idsMayBeContested rule = 2
	// One caller cannot fill the room for requests.
	callersLeaveRoom rule = 4
	// A conflict of ids is not final while a tractor may have unsaved steps.
	conflictsMayBeUndecided rule = 4
	// The parked copy of a request that has run is cleared at once.
	answersHastenParkedCopies rule = 4
	// An inbox uses no sequence again after a restore or a forced recovery.
	sequencesLeap rule = 4
	// An item whose handler hung once is tried again.
	hungHandlersAreRetried rule = 4
	// To retry an item by its id rules that it is no repeat.
	unparkingRulesOnRepeats rule = 4
	// A discard is refused if its request has run on board, and pending if it may.
	discardsYieldToTractors rule = 4
	// A commitment's handler that hangs in a retry has one more try, if it had failed in another way before.
	onlyASecondHangEndsTries rule = 5
	// That try waits as long as a parked item's.
	hungHandlersWaitAlike rule = 6
	// A failed handler keeps its row while its try is in the inbox.
	offeredRetriesStayListed rule = 6
	// A request that an earlier release parked, and that this one would have refused, has no more tries.
	unfitRequestsAreRefused rule = EndsParkedRequests
	// Handlers that fail only to retire do not wait for each other.
	retirementsAreDeferred rule = DefersRetirements
)

// Messages and timers.
const (
	// A queue's row has the place of its last outbox item too.
	queuesKnowTheirEnd rule = 3
	// A step that takes a message has more room in its outbox.
	answersMayOverfill rule = 4
	// What has left a queue is recorded, so that its journal can send it again.
	journalsFillGaps rule = 4
	// What earlier formats delivered without that record is found by a search.
	oldDeliveriesAreSought rule = 4
	// A receiver keeps a mark for each era of a sender in another site.
	marksGoByEra rule = 4
	// A restore of another site shuts out no later founding of it.
	foundingsStandApart rule = 6
)

// Finding and mending work.
const (
	// A step may give its subject labels, and a due time.
	subjectsHaveLabels rule = HasLabels
	// The unsettled commitments are indexed by destination.
	destinationsAreIndexed rule = 7
	// grantsAreLogged makes a barrier count from a server's or a worker's last lease, and not from the fence.
	grantsAreLogged rule = 7
	// A message may be a question or an answer.
	subjectsAsk rule = HasQuestions
	// A refused message shows on its sender.
	refusalsAreShown rule = ShowsRefusals
	// A kind may drop the messages to its retired subjects.
	lateMessagesMayBeDropped rule = DropsLateMessages
	// An operator may discard undelivered messages, and a retired subject keeps who discarded its parked work.
	discardsAreRecorded rule = 7
	// A ruling may say that an action never started.
	rulingsMayFindNoStart rule = 7
)

// Runs, moves and trials.
const (
	// A command that a replica does not know halts it, since its leader did know it.
	leadersScreen rule = 2
	// The result of an epoch's first step says that its subject is pinned.
	beginningsHearOfPins rule = 2
	// A run may be live before it holds anything.
	runsEnrol rule = 4
	// A pin records its epoch, and a vacant subject that it awaits its host.
	pinsHaveEpochs rule = 4
	// A denial says whether a reboot or a restore was the cause.
	denialsSayWhy rule = 4
	// A subject that is set aside is moved without a hand-over.
	setAsideSubjectsMove rule = 4
	// Each host has its own trial of code that lingers.
	lingeringIsTriedByHost rule = 4
	// An entry may be its subject's last.
	subjectsRetire rule = Retires
	// A retired subject keeps its large snapshots, and counts the deaths of its readers' hosts.
	retiredStatesStayReadable rule = KeepsRetiredReadable
	// A retired subject's queued request keeps its outcome when it is discarded.
	strandedRequestsAreKept rule = 6
	// A trial records when it set its subject aside.
	settingAsideIsTimed rule = 4
)

// Tractors.
const (
	// An upload waits for room in its outbox.
	uploadsAreHeldBack rule = 2
	// A tractor of the first release is not given the tries of parked work.
	firstTractorsGetNoTries rule = 2
	// The barrier of a tractor's run has the last epoch that it held.
	barriersNameEpochs rule = 2
	// An upload waits only behind a step of the tractor that holds the subject.
	onlyHoldersAreHeldBack rule = 4
	// A takeover also ends the silent runs that have handed the subject over.
	takeoversCoverDockedRuns rule = 4
	// A failure on board does not use up the queued copy of its request.
	failuresOnBoardSpareCopies rule = 4
	// An upload's result says what was listed before, and which steps took a queued id.
	uploadsAreToldMore rule = 4
	// A rejected hand-back counts only for the release that was saved, and keeps its wait.
	rejectedHandBacksAreExact rule = 4
	// An action that starts offline may be given up while it is in doubt.
	doubtedHaltsAreGivenUp rule = commitment.GivesUpDoubts
	// An offline call that is reported done fulfils, the keys of offline calls are suspect, and no stale acceptance is taken.
	rejectedStepsLeaveEvidence rule = commitment.KeepsEvidence
	// A rejected hand-back, or a call's acceptance, counts only for the release that it names.
	handBacksNameReleases rule = commitment.NamesReleases
	// The new ids of an upload that are of one block share a row.
	uploadedIDsShareRows rule = 7
	// What a tractor records while it does not know the time is dated by its uptime.
	undatedStepsAreDated rule = commitment.KnowsUptimes
)

// Restores and forced recoveries.
const (
	// A shard keeps its earlier restores and the tractors that they await, and learns of one that it has forgotten.
	restoresAreRemembered rule = 4
	// An echo has a date and an index, and a ruling can end it.
	echoesAreDated rule = 4
	// Outbox items go by their shards' forced recoveries, and are sent again after one.
	forcingsResend rule = 4
	// Work that is pending at an abandonment is an echo. Only this rule writes an AbandonedRow, so what goes by that row needs no other test.
	abandonmentsEcho rule = 5
	// The messages of steps that an abandonment keeps, and that may never have been saved, are sent as if they came after it.
	unprovenStepsAreCut rule = 5
	// A forced shard records that its keys have been claimed again.
	reclaimingIsRecorded rule = 6
	// A stale step is rejected if it settles a commitment in a way that the lost steps may have made untrue.
	staleStepsSettleSoundly rule = 6
	// The request of a rejected stale step counts as first sent before the abandonment.
	staleRequestsAreDated rule = 6
	// An abandonment also cuts the unproven steps of format 4, and makes echoes of that format's undated outbox items.
	abandonmentsCoverFormatFour rule = 6
	// The keys that unproven steps gave up stay used.
	unprovenStepsFreeNoKeys rule = 6
	// A restore or an abandonment leaves a record, which an operator closes. For a day after the second, a request needs a date.
	lossesAreRecorded rule = version.RecordsLosses
	// A key's shard says which grant is its claim's first, unless a loss may have hidden an earlier one. A batch gives no other.
	firstGrantsAreKnown rule = 7
	// A cancel in an unproven step is withdrawn, if the lost steps may have made it untrue.
	unprovenCancelsAreWithdrawn rule = 7
	// A shard lists its leaders' tenures, and keeps the moments that it has seen of other sites.
	tenuresAreListed rule = version.NotesOrigins
)

// Snapshots and comparisons.
const (
	// A snapshot that cannot differ from the journal is preferred to one that may.
	exactSnapshotsWin rule = 4
	// A kind's changes are recorded, and a snapshot replaces another build's of the same entry.
	snapshotsNameMakers rule = NamesMakers
	// A segment is dated, and old ones may expire.
	historyExpires rule = version.Expires
	// A replica keeps a sum of all that it writes.
	writesLeaveARunningSum rule = 4
	// No timer or retry fires in the batch of a comparison.
	comparisonsFireNothing rule = 4
	// The running checksum counts the changes to deferred rows, and not their writes.
	rowsAreWrittenBack rule = 5
	// A row is stored with a checksum.
	rowsHaveSums rule = 6
	// The running checksum takes a subject by the hash that a step has anyway, and not by its row's key.
	headsAreNotedByHash rule = 7
)
