package manual

import (
	"cmp"
	"go/constant"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/api/apiwire"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// limitsPage gives the rows of the page's final codes, retryable codes and limits.
func limitsPage(t *testing.T) (final, retryable, limits [][]string) {
	sections := strings.SplitN(read(t, "docs/reference/limits.md"), "\n## ", 4)
	return rows(sections[1]), rows(sections[2]), rows(sections[3])
}

func TestEveryCodeIsListedWithItsStatuses(t *testing.T) {
	const handlersOwn = "A handler's own code"
	codes := []string{handlersOwn}
	for _, c := range newSource(t).constants("internal/core/refusal") {
		if strings.HasSuffix(c.Type().String(), ".Code") {
			codes = append(codes, constant.StringVal(c.Val()))
		}
	}
	var listed []string
	final, retryable, _ := limitsPage(t)
	for i, row := range append(final, retryable...) {
		refused := refusal.New(refusal.Code(strings.Trim(row[0], "`")), "")
		listed = append(listed, refused.Code)
		grpc, http := apiwire.Statuses(refused)
		assert.Equal(t, i >= len(final), refused.Retryable(), row[0])
		assert.Equal(t, strconv.Itoa(http), row[1], row[0])
		assert.Equal(t, strings.ToUpper(grpc.String()), strings.NewReplacer("`", "", "_", "").Replace(row[2]), row[0])
	}
	assert.ElementsMatch(t, codes, listed)
}

// limitSources names the constants behind each row of the page, in the row's order.
var limitSources = map[string]string{
	"Subject id":                          "core/limits.SubjectBytes",
	"Name of a site, kind, host or label": "core/limits.LabelBytes",
	"Request id, key, `by`, a label's value; name of a command, event, action or timer": "core/limits.NameBytes",
	"`reason`":                                              "core/limits.ReasonBytes",
	"A request's or a message's data":                       "core/limits.RequestBytes",
	"`queue_seconds`":                                       "core/limits.QueueTime",
	"A request id is remembered for at least":               "core/limits.RequestMemory",
	"A request's date may be ahead by":                      "core/limits.DateAhead",
	"Keys that one call imports":                            "core/limits.ImportedKeys",
	"HTTP body, or gRPC message":                            "api/apiwire.RequestMessageBytes",
	"A gRPC message from a server":                          "api/apiwire.ReplyMessageBytes",
	"`await_settlement_ms`":                                 "core/limits.AwaitSettlement",
	"Settlements in one receipt":                            "core/limits.SettlementsBytes",
	"Requests that wait for their settlements":              "core/limits.AwaitingRequests",
	"Receipts that wait for settlements":                    "core/limits.AwaitingBytes core/limits.SmallReceiptBytes",
	"JSON nesting":                                          "api/apijson.MaxDepth",
	"Requests in a batch":                                   "api/apiwire.BatchItems",
	"Time for a request's data, which is added to each hop": "core/limits.SlowestLink",
	"Wait for one `Send`":                                   "api/gateway.sendTimeout",
	"One hop of a request, ruling or cancellation, and the life of a decision's token": "core/limits.CommandAge core/limits.ShortestHop",
	"A request's wait on its host": "host/actor.longestWait",
	"Its wait for a subject whose steps are slow, unless it has `queue_seconds`": "host/permit.BacklogWait host/actor.backlogSteps",
	"Decisions about one server or subject whose fate is remembered":             "core/pb.tokensRemembered",
	"A file of rulings":       "cli.maxRulingFileBytes",
	"Wait for a read's shard": "api/gateway.readTimeout",
	"Wait for the map of a site that the server has not reached yet": "api/gateway.mapTimeout",
	"A page of entries or commitments":                               "core/limits.PageItems core/limits.PageBytes",
	"A page of subjects":                                             "core/limits.PageSubjects",
	"Kinds in a feed's filter":                                       "api/feed.maxKinds",

	"One step, as a journal entry":                                       "core/limits.EntryBytes",
	"The names of a kind's events and actions, each counted about twice": "core/limits.DefinitionBytes",
	"State, as a snapshot":                                               "core/limits.SnapshotBytes",
	"Commitments that are open or in doubt":                              "core/limits.Unsettled core/limits.UnsettledBytes",
	"Of those, commitments that follow another":                          "core/limits.Followers",
	"Timers": "core/limits.Timers core/limits.TimerBytes",
	"Open [questions](../questions.md), asked and unanswered": "core/limits.Questions core/limits.QuestionBytes",
	"Labels":                                        "core/limits.Labels core/limits.LabelChanges",
	"The reason of its due time":                    "core/limits.DueReasonBytes",
	"Its refused messages that are shown":           "core/limits.RefusedMessages",
	"Large reports in its inbox":                    "core/limits.InboxBytes core/limits.SmallReportBytes",
	"Requests and messages in its inbox":            "core/limits.InboxItems core/limits.InboxBytes",
	"Of those, requests":                            "core/limits.QueuedItems core/limits.QueuedBytes",
	"One caller's requests, in its inbox or parked": "core/limits.SenderItems core/limits.SenderBytes",
	"Of those, from one subject or lane":            "core/limits.SenderItems core/limits.SenderBytes",
	"What a sender adds behind a [parked](kinds.md#when-a-handler-fails) item of its own": "core/limits.BehindItems core/limits.BehindBytes",
	"Its parked items, for a request that asks to be queued":                              "core/limits.ParkedItemsForQueued core/limits.ParkedBytesForQueued",
	"Its parked items":        "core/limits.ParkedItems core/limits.ParkedBytes",
	"One call of its handler": "host/crashguard.GiveUpAfter",
	"One call of the code that rebuilds or encodes its state":                "host/crashguard.GiveUpAfter",
	"Its rest once it is set aside":                                          "core/pb.firstRest",
	"Processes that die in a row, once its handlers are suspected":           "core/limits.Trials",
	"Messages that it has yet to deliver":                                    "core/limits.OutboxItems core/limits.OutboxBytes",
	"Holders of contested keys that its shard asks at once":                  "shard/replica.maxAsking shard/replica.holderTime",
	"Messages on their way from its shard to one site":                       "shard/replica.maxTripBytes",
	"Requests that wait for it on its host":                                  "host.subjectQueueWeight",
	"Its actions under way, for each destination":                            "host/executor.subjectCalls",
	"What a commitment keeps of its last failure":                            "core/limits.FailureBytes",
	"The least time for which a deduplicated action's system remembers keys": "core/limits.MinKeyWindow",
	"The time within which a long action reports":                            "core/limits.MinReportWithin core/limits.MaxReportWithin",
	"A performer's answer":                                                   "core/limits.RequestBytes",
	"A [target's](log-kind.md#calls) reply":                                  "host/sender.ReplyBytes",
	"Different takeovers of one epoch that the site makes by itself":         "shard.maxTakeovers",
	"One `Check`": "host/calls.checkTimeout",

	"Requests that wait on a host":             "host.hostQueueWeight",
	"Subjects in memory":                       "node/launch.mostDefaultCache",
	"Handlers that are slow at once":           "host.maxHelpers",
	"Rebuilds of states that are slow at once": "host/load.maxSlowLoads",
	"Subjects whose handlers run at once after one death that they may have caused":         "host/crashguard.mostProbes",
	"While its cores are full, running requests of one kind and command and about one size": "host/permit.likeHandlersPerCore host/permit.quickHandlersPerCore host/permit.countsFor",
	"A shard's unsaved steps of over 16 KiB that answer requests":                           "host/permit.leastUnsavedBytes",
	"Calls under way, for each destination and for all of an action's":                      "host/executor.destinationCalls host/executor.actionCalls",
	"Calls at once to a target with no settings, at least and at most":                      "host/executor.targetFloor host/executor.targetCalls",
	"Stops under way, for each destination":                                                 "host/kinds.StopsAtOnce host/calls.stopTimeout",
	"Checks under way, for each destination and for all of an action's":                     "host/executor.destinationChecks host/executor.actionChecks",
	"An action's destinations that have work or have asked for a wait":                      "host/executor.mostDestinations",
	"Destinations that it names in the status, for each action and trouble":                 "host/executor.mostListed",
	"Timers that fire, and subjects that wake after a failover":                             "shard/replica.firstSlice shard/replica.leastRate",
	"Calls of an action that catches up after an outage":                                    "host/executor.leastRate host/executor.longestBacklog",
	"Requests whose subject's host must be read from the disk":                              "routing/dispatch.maxLookups routing/dispatch.workTime",
	"A target's `Retry-After`":                                                              "host/executor.LongestWait",
	"Rows that a replica has changed and not yet written":                                   "shard/rowcache.mostChanges shard/rowcache.mostChanges shard.mostUnwrittenClaims shard.mostClaimsOfOne shard.mostRecentBytes shard.mostRecentBytesOfOne",
	"Timers that a replica holds in memory":                                                 "shard.mostCachedTimers shard.mostCachedTimerBytes",
	"Claims of chosen keys on their way to one shard":                                       "shard/replica.claimBatchesAtOnce shard/replica.mostClaimsInBatch",
	"Standbys of subjects that run elsewhere":                                               "host.defaultIdle",
	"Commands that a server follows for its standbys":                                       "host/standby.swampedRate host/standby.swampedBurst",
	"Those that wait to be followed":                                                        "host/standby.maxFollowBytes host/standby.maxCatchUpBytes host/standby.catchUpFor",
	"States that a server writes down for its next start":                                   "host/standby.stashedStateBytes host/standby.stashBytes host/warmfile.keptBytes host/standby.recallFor",
	"A decoder that hangs on a standby":                                                     "host/crashguard.HungAfter",
	"Costly rebuilds at once: 128 KiB of state, or 1,024 entries":                           "host/load.longestCostlyTurn",
	"Time spent on following them":                                                          "",
	"Time spent on loading standbys, as after a restart":                                    "",
	"Processes that end in a row while they run a kind's code for standbys":                 "host/crashguard.fatalFollows",
	"A lease that is extended because saves are slow":                                       "core/limits.MaxExtendedLease",
	"Requests that a server works on":                                                       "api/gateway.crowdRequests",
	"Requests in flight on a stream":                                                        "api/gateway.maxStreamRequests api/gateway.maxStreamRequestBytes",
	"Requests in flight on a server":                                                        "api/gateway.maxRequests api/gateway.maxRequestBytes",
	"A stream's unread receipts":                                                            "api/gateway.pauseReceiptBytes api/gateway.maxReceiptBytes",
	"Calls and streams on a connection":                                                     "api/gateway.maxCallsPerConnection",
	"[Feeds](feed.md) on a server":                                                          "api/gateway.maxFeeds",
	"Calls and streams on a server":                                                         "api/gateway.maxCalls",
	"Connections":                                                                           "api/gateway.maxConnections",
	"Headers":                                                                               "api/gateway.maxHeaderBytes api/gateway.headerTimeout",
	"Time for a single request to arrive":                                                   "api/gateway.transferTimeout",
	"Requests that have partly arrived, and answers not yet read":                           "api/gateway.maxHeldBytes",
	"Further connections, which have made no allowed call but a probe":                      "api/gateway.spareConnections",
	"Probes under way":                                                                      "api/gateway.maxProbes",
	"One tractor's links":                                                                   "edge/relay.maxLinks",
	"One tractor's calls, over all its links":                                               "edge/relay.maxHeldCalls edge/relay.maxHeldBytes",
	"All tractors' calls, and as much again for their unread answers":                       "edge/relay.maxFleetBytes",
	"One tractor's reads at once":                                                           "edge/relay.maxReads edge/relay.maxWaitingReads edge/relay.maxLoads",
	"Lookups that wait for one tractor's word":                                              "edge/relay.maxQuestions node.inquiryTime",
	"Answers that one tractor has not read":                                                 "edge/relay.maxUnsentBytes",
	"Its credential's `--send-to` patterns":                                                 "pki.maxReachBytes",
	"TLS handshakes a second on a port":                                                     "pki.handshakesPerSecond pki.handshakeQueue",

	"Of those, whose time runs out at once and whose commitments are read again":            "api/settle.lastReads",
	"Pages of journals, descriptions and listings that a server builds at once for callers": "shard/replica.leastTurns",
	"Further pages, which wait for entries that are not on the server":                      "shard/replica.farPages",
	"Callers' reads that other servers have passed to a leader":                             "routing/route.maxServedQueries",
	"States that are being built for readers":                                               "host/load.stateBuildsAtOnce host/load.maxSlowBuilds",
	"Slow ones that are kept for the next reader":                                           "host/load.builtBytes host/load.keepBuiltFor",
	"A page of another site's journal":                                                      "routing/route.guestPageBytes",
	"Reads of states, for each shard":                                                       "host/load.stateReadsAtOnce host/load.maxStateReads",

	"A child's start":                "host/child.startTime host/child.maxFailedStarts",
	"Silence of the handlers' child": "host/child.handlerPatience",
	"Silence of the actions' child, or of a call that runs alone": "host/child.longPatience",
	"A call that runs alone":             "host/child.aloneTries host/child.mostAlone",
	"Calls that the handlers' child has": "host/child.mostAsked host/child.mostAskedIfSlow host/child.slowAnswer",
	"A call's wait for a child":          "host/child.childWait",
	"Replays that have failed alone, and are `subject_stopped` without a try": "host/child.mostDeadly host/child.firstRest host/child.longestRest",
	"Events since a snapshot, times the state's size":                         "host/decide.maxCopiedBytes",
	"A line from a child":       "host/child.maxLineBytes",
	"Files that name its build": "host/child.mostFiles host/child.mostFileBytes",

	"Reads a second for followers that are new or idle":                                              "api/gateway.leastPolls",
	"Lines that wait for the log's reader":                                                           "platform/logqueue.mostWaiting platform/logqueue.flushTime",
	"A load's wait for the [check of another build's snapshot](kinds.md#snapshots-of-another-build)": "host/load.auditWait host/load.auditBurst",
	"Large states that are kept for readers on other processes":                                      "node.keptStateBytes node.keepStateFor",
	"Snapshots that a host is saving":                                                                "host/load.hostSnapshotBytes host/load.shardSnapshotBytes",
	"Open commitments that a replica holds in memory":                                                "shard/opentable.mostUnwrittenBytes shard/opentable.mostHeldBytes",

	"Founding servers, at least": "node/config.minServers",
	"Shards":                     "core/limits.Shards",
	"Servers' names in its life": "cluster/placement.MaxServers",

	"Connections to a peer port":                                                                  "cluster/transport.maxInbound",
	"A frame to a peer":                                                                           "cluster/transport.MaxFrame",
	"Frames that wait for one peer":                                                               "cluster/transport.MaxQueued",
	"Raft frames that a server has yet to handle":                                                 "raft/multiraft.maxInboxBytes",
	"Commands that wait for a shard's next batch":                                                 "shard/replica.maxQueuedBytes",
	"Committed entries that a follower has yet to apply, for each shard":                          "raft/multiraft.maxBacklogBytes",
	"Drains and removals that wait for the control group":                                         "cluster/controller.maxCommands",
	"Reads of segments on other servers":                                                          "storage/history.mostReads storage/store/segment.partTime",
	"Sealed keys that a shard's claims need from elsewhere":                                       "shard/replica.mostSealedRows shard/replica.rowReaders",
	"Entries that a shard's commands need from elsewhere":                                         "shard/replica.mostExcerpts",
	"A repeated step, upload or request whose entry is in a segment elsewhere":                    "shard/replica.excerptTime",
	"Retries that wait for their first result from a segment elsewhere, for each shard of a host": "host.mostReceipts host.receiptTime",
	"Segments that feeds have fetched, for each shard":                                            "storage/store/segment.shardLoans storage/store/segment.loanLife",

	"Lease":                                          "core/limits.MinTractorLease core/limits.MaxTractorLease core/limits.TractorLease",
	"Steps that wait to be synced":                   "core/limits.SpoolBytes",
	"Releases that it takes ahead":                   "core/limits.ReleasedAhead",
	"Request ids in memory, with their replies":      "core/limits.TractorRequestBytes",
	"Request ids on its disk":                        "core/limits.TractorRequestMarks",
	"Requests that it is forwarding or asking about": "edge.maxForwards",

	"Requests in flight": "client.defaultMaxInFlight client.maxBytesInFlight",
	"The requests of subjects with backlogs, on a connection that has 1,024 under way already": "client.subjectWindow client.leastWindow",
	"A call with no deadline": "client.defaultTimeout",
}

var units = map[string]int64{
	"KiB": 1 << 10, "MiB": 1 << 20, "GiB": 1 << 30,
	"ms": int64(time.Millisecond), "s": int64(time.Second), "min": int64(time.Minute), "h": int64(time.Hour),
}

// quantities reads the numbers in a text, in bytes or nanoseconds where they have a unit.
func quantities(t *testing.T, text string) (values []int64) {
	for _, match := range regexp.MustCompile(`(\d[\d,]*)(?: (\w+))?`).FindAllStringSubmatch(text, -1) {
		n, err := strconv.ParseInt(strings.ReplaceAll(match[1], ",", ""), 10, 64)
		require.NoError(t, err)
		values = append(values, n*cmp.Or(units[match[2]], 1))
	}
	return values
}

func TestEveryLimitIsListedWithItsValue(t *testing.T) {
	code := newSource(t)
	unlisted := code.constants("internal/core/limits")
	delete(unlisted, "MinSpoolBytes") // Below the least that the settings can say.
	_, _, limits := limitsPage(t)
	assert.Len(t, limits, len(limitSources))
	for _, row := range limits {
		var values []int64
		for reference := range strings.FieldsSeq(limitSources[row[0]]) {
			dir, name, _ := strings.Cut(reference, ".")
			if dir == "core/limits" {
				delete(unlisted, name)
			}
			if dir != "client" {
				dir = "internal/" + dir
			}
			c := code.constants(dir)[name]
			require.NotNil(t, c, reference)
			value, _ := constant.Int64Val(c.Val())
			values = append(values, value)
		}
		assert.Equal(t, values, quantities(t, row[1]), row[0])
	}
	assert.Empty(t, unlisted)
}
