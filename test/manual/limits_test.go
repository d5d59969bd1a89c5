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

	"github.com/tessel-freight/tessel/internal/apiwire"
	"github.com/tessel-freight/tessel/internal/refusal"
)

// limitsPage gives the rows of the page's final codes, retryable codes and limits.
func limitsPage(t *testing.T) (final, retryable, limits [][]string) {
	sections := strings.SplitN(read(t, "docs/limits.md"), "\n## ", 4)
	return rows(sections[1]), rows(sections[2]), rows(sections[3])
}

func TestEveryCodeIsListedWithItsStatuses(t *testing.T) {
	const handlersOwn = "A handler's own code"
	codes := []string{handlersOwn}
	for _, c := range newSource(t).constants("internal/refusal") {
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
	"Subject id":                   "limits.SubjectBytes",
	"Name of a site, kind or host": "limits.LabelBytes",
	"Request id, key, `by`; name of a command, event, action or timer": "limits.NameBytes",
	"`reason`":                                 "limits.ReasonBytes",
	"A request's or a message's data":          "limits.RequestBytes",
	"`queue_seconds`":                          "limits.QueueTime",
	"A request id is remembered for at least":  "limits.RequestMemory",
	"HTTP body, or gRPC message":               "apiwire.RequestMessageBytes",
	"A gRPC message from a server":             "apiwire.ReplyMessageBytes",
	"`await_settlement_ms`":                    "limits.AwaitSettlement",
	"Settlements in one receipt":               "limits.SettlementsBytes",
	"Requests that wait for their settlements": "limits.AwaitingRequests",
	"Receipts that wait for settlements":       "limits.AwaitingBytes limits.SmallReceiptBytes",
	"JSON nesting":                             "apijson.MaxDepth",
	"Requests in a batch":                      "apiwire.BatchItems",
	"Wait for one `Send`":                      "gateway.sendTimeout",
	"One hop of a request, ruling or cancellation, and the life of a decision's token": "limits.CommandAge limits.ShortestHop",
	"A request's wait on its host":                                   "host.longestWait",
	"Decisions about one server or subject whose fate is remembered": "pb.tokensRemembered",
	"A file of rulings":                                              "cli.maxRulingFileBytes",
	"Wait for a read's shard":                                        "gateway.readTimeout",
	"A page of entries or commitments":                               "limits.PageItems limits.PageBytes",
	"A page of subjects":                                             "limits.PageSubjects",
	"Kinds in a feed's filter":                                       "feed.maxKinds",

	"One step, as a journal entry":                                       "limits.EntryBytes",
	"The names of a kind's events and actions, each counted about twice": "limits.DefinitionBytes",
	"State, as a snapshot":                                               "limits.SnapshotBytes",
	"Commitments that are open or in doubt":                              "limits.Unsettled limits.UnsettledBytes",
	"Timers":                                                             "limits.Timers limits.TimerBytes",
	"Requests and messages in its inbox":                                 "limits.InboxItems limits.InboxBytes",
	"Of those, requests":                                                 "limits.QueuedItems limits.QueuedBytes",
	"One caller's requests, in its inbox or parked":                      "limits.SenderItems limits.SenderBytes",
	"Of those, from one subject or lane":                                 "limits.SenderItems limits.SenderBytes",
	"What a sender adds behind a [parked](kinds.md#when-a-handler-fails) item of its own": "limits.BehindItems limits.BehindBytes",
	"Its parked items, for a request that asks to be queued":                              "limits.ParkedItemsForQueued limits.ParkedBytesForQueued",
	"Its parked items":        "limits.ParkedItems limits.ParkedBytes",
	"One call of its handler": "host.giveUpAfter",
	"Processes that die in a row, once its handlers are suspected":   "limits.Trials",
	"Messages that it has yet to deliver":                            "limits.OutboxItems limits.OutboxBytes",
	"Messages on their way from its shard to one site":               "replica.maxTripBytes",
	"Requests that wait for it on its host":                          "host.subjectQueueWeight",
	"Its actions under way":                                          "host.subjectActions",
	"A performer's answer":                                           "limits.RequestBytes",
	"A [target's](log-kind.md#calls) reply":                          "builtin.replyBytes",
	"Different takeovers of one epoch that the site makes by itself": "shard.maxTakeovers",
	"One `Check`": "host.checkTimeout",

	"Requests that wait on a host":                                          "host.hostQueueWeight",
	"Subjects in memory":                                                    "launch.mostDefaultCache",
	"Handlers that are slow at once":                                        "host.maxHelpers",
	"Actions under way, for each action of a kind":                          "host.actionSlots",
	"Checks under way, for each action of a kind":                           "host.checkSlots",
	"Timers that fire, and subjects that wake after a failover":             "replica.firstSlice replica.leastRate",
	"Calls of an action that catches up after an outage":                    "host.leastRate host.longestBacklog",
	"Requests whose subject's host must be read from the disk":              "dispatch.maxLookups dispatch.workTime",
	"A target's `Retry-After`":                                              "host.longestRetryAfter",
	"Standbys of subjects that run elsewhere":                               "host.defaultIdle",
	"Commands that a server follows for its standbys":                       "host.followRate host.followBurst",
	"Time spent on following them":                                          "",
	"Time spent on loading standbys, as after a restart":                    "",
	"Processes that end in a row while they run a kind's code for standbys": "host.fatalFollows",
	"A lease that is extended because saves are slow":                       "limits.MaxExtendedLease",
	"Requests that a server works on":                                       "gateway.crowdRequests",
	"Requests in flight on a stream":                                        "gateway.maxStreamRequests gateway.maxStreamRequestBytes",
	"Requests in flight on a server":                                        "gateway.maxRequests gateway.maxRequestBytes",
	"A stream's unread receipts":                                            "gateway.pauseReceiptBytes gateway.maxReceiptBytes",
	"Calls and streams on a connection":                                     "gateway.maxCallsPerConnection",
	"[Feeds](feed.md) on a server":                                          "gateway.maxFeeds",
	"Calls and streams on a server":                                         "gateway.maxCalls",
	"Connections":                                                           "gateway.maxConnections",
	"Headers":                                                               "gateway.maxHeaderBytes gateway.headerTimeout",
	"Time for a single request to arrive":                                   "gateway.transferTimeout",
	"Requests that have partly arrived, and answers not yet read":           "gateway.maxHeldBytes",
	"Further connections, which have made no allowed call but a probe":      "gateway.spareConnections",
	"Probes under way":                                                      "gateway.maxProbes",
	"One tractor's links":                                                   "relay.maxLinks",
	"One tractor's calls, over all its links":                               "relay.maxHeldCalls relay.maxHeldBytes",
	"All tractors' calls":                                                   "relay.maxFleetBytes",
	"One tractor's reads at once":                                           "relay.maxReads relay.maxWaitingReads relay.maxLoads",
	"Answers that one tractor has not read":                                 "relay.maxUnsentBytes",
	"Its credential's `--send-to` patterns":                                 "trust.maxReachBytes",
	"TLS handshakes a second on a port":                                     "trust.handshakesPerSecond trust.handshakeQueue",

	"Founding servers, at least": "config.minServers",
	"Shards":                     "limits.Shards",
	"Servers' names in its life": "placement.MaxServers",

	"Connections to a peer port":                                               "mesh.maxInbound",
	"A frame to a peer":                                                        "mesh.MaxFrame",
	"Frames that wait for one peer":                                            "mesh.MaxQueued",
	"Raft frames that a server has yet to handle":                              "consensus.maxInboxBytes",
	"Commands that wait for a shard's next batch":                              "replica.maxQueuedBytes",
	"Committed entries that a follower has yet to apply, for each shard":       "consensus.maxBacklogBytes",
	"Drains and removals that wait for the control group":                      "control.maxCommands",
	"Reads of segments on other servers":                                       "history.mostReads store/segment.partTime",
	"A repeated step, upload or request whose entry is in a segment elsewhere": "replica.excerptTime",

	"Lease":                        "limits.MinTractorLease limits.MaxTractorLease limits.TractorLease",
	"Steps that wait to be synced": "limits.SpoolBytes",
	"Request ids in memory, with their replies":      "limits.TractorRequestBytes",
	"Request ids on its disk":                        "limits.TractorRequestMarks",
	"Requests that it is forwarding or asking about": "edge.maxForwards",

	"Requests in flight":      "client.defaultMaxInFlight client.maxBytesInFlight",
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
	unlisted := code.constants("internal/limits")
	delete(unlisted, "MinSpoolBytes") // Below the least that the settings can say.
	_, _, limits := limitsPage(t)
	assert.Len(t, limits, len(limitSources))
	for _, row := range limits {
		var values []int64
		for reference := range strings.FieldsSeq(limitSources[row[0]]) {
			dir, name, _ := strings.Cut(reference, ".")
			if dir == "limits" {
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
