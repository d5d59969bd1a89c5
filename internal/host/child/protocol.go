package child

// These are the lines of docs/reference/app-protocol.md. States and payloads are JSON text, and times are Unix milliseconds.

const protocolVersion = 1

// description is a child's first line.
type description struct {
	Protocol int              `json:"protocol"`
	Build    string           `json:"build"`
	Kinds    []kindDefinition `json:"kinds"`
}

type kindDefinition struct {
	Name    string `json:"name"`
	Initial string `json:"initial"`
	Version uint32 `json:"version"`
	// Upgrades has the other versions of its state that it reads.
	Upgrades []uint32 `json:"upgrades"`
	Commands []string `json:"commands"`
	// Internal has those of them that callers may not send.
	Internal          []string           `json:"internal"`
	Events            []form             `json:"events"`
	Actions           []actionDefinition `json:"actions"`
	Answers           []answerHandler    `json:"answers"`
	DropsLateMessages bool               `json:"dropsLateMessages"`
}

// form is the stored name and version of an event, or of an action's payload.
type form struct {
	Name     string   `json:"name"`
	Aliases  []string `json:"aliases"`
	Version  uint32   `json:"version"`
	Upgrades []uint32 `json:"upgrades"`
	// Code changes with the code that applies an event. It may be empty.
	Code string `json:"code"`
}

type actionDefinition struct {
	form
	Repeat          string `json:"repeat"`
	OnBoard         bool   `json:"onBoard"`
	StartsOffline   bool   `json:"startsOffline"`
	MinCalls        int    `json:"minCalls"`
	MaxCalls        int    `json:"maxCalls"`
	LongestCallMS   int64  `json:"longestCallMs"`
	ReportsWithinMS int64  `json:"reportsWithinMs"`
	RemembersKeysMS int64  `json:"remembersKeysMs"`
	System          string `json:"system"`
	Address         string `json:"address"`
	KeyHome         string `json:"keyHome"`
	// These say which of the optional functions it has.
	Check   bool `json:"check"`
	Stop    bool `json:"stop"`
	Settled bool `json:"settled"`
	Overdue bool `json:"overdue"`
}

type operation string

const (
	opDecide  operation = "decide"
	opApply   operation = "apply"
	opUpgrade operation = "upgrade"
	opDo      operation = "do"
	opCheck   operation = "check"
	opStop    operation = "stop"
	opPing    operation = "ping"
	// These two are about an earlier call, and have no answer.
	opLease operation = "lease"
	opAbort operation = "abort"
)

// request is a line from the host.
type request struct {
	ID         uint64    `json:"id"`
	Op         operation `json:"op"`
	Kind       string    `json:"kind,omitempty"`
	State      string    `json:"state,omitempty"`
	Events     []event   `json:"events,omitempty"`
	Input      *input    `json:"input,omitempty"`
	Commitment *owed     `json:"commitment,omitempty"`
	// Version is that of a state which is to be upgraded.
	Version uint32 `json:"version,omitempty"`
	// TurnMS is how soon the child should leave the rest of the events, if that is sooner than usual.
	TurnMS int64 `json:"turnMs,omitempty"`
	// Denied is why there is no lease.
	Denied string `json:"denied,omitempty"`

	// callerWaits says that somebody can be told to try again.
	callerWaits bool
}

type event struct {
	Type    string `json:"type"`
	Version uint32 `json:"version"`
	Data    string `json:"data"`
}

type input struct {
	Subject     string    `json:"subject"`
	Position    uint64    `json:"position"`
	Now         int64     `json:"now"`
	IDs         []string  `json:"ids"`
	OnBoard     bool      `json:"onBoard,omitempty"`
	TimeInDoubt bool      `json:"timeInDoubt,omitempty"`
	Command     string    `json:"command,omitempty"`
	Data        string    `json:"data,omitempty"`
	From        string    `json:"from,omitempty"`
	Timer       string    `json:"timer,omitempty"`
	Late        bool      `json:"late,omitempty"`
	Question    *question `json:"question,omitempty"`
}

// promise is a commitment as a handler opens it.
type promise struct {
	ID          string `json:"id"`
	Action      string `json:"action"`
	Data        string `json:"data"`
	Key         string `json:"key,omitempty"`
	Destination string `json:"destination,omitempty"`
	After       string `json:"after,omitempty"`
	Deadline    *int64 `json:"deadline,omitempty"`
	NotBefore   *int64 `json:"notBefore,omitempty"`
	NotAfter    *int64 `json:"notAfter,omitempty"`
}

type owed struct {
	promise
	Version        uint32        `json:"version"`
	Subject        string        `json:"subject"`
	IdempotencyKey string        `json:"idempotencyKey"`
	Epoch          uint64        `json:"epoch"`
	Token          string        `json:"token,omitempty"`
	Trace          *traceContext `json:"trace,omitempty"`
	Outcome        *outcome      `json:"outcome,omitempty"`
}

type traceContext struct {
	Traceparent string `json:"traceparent"`
	Tracestate  string `json:"tracestate,omitempty"`
}

type outcome struct {
	Fulfilled  bool   `json:"fulfilled"`
	Expired    bool   `json:"expired"`
	NotStarted bool   `json:"notStarted"`
	Basis      string `json:"basis"`
	By         string `json:"by"`
	Reason     string `json:"reason"`
	Answer     string `json:"answer"`
}

// answer is a line from the child.
type answer struct {
	ID uint64 `json:"id"`
	// Stopped is why the request's state could not be built.
	Stopped string `json:"stopped"`
	State   string `json:"state"`
	// Left is how many of the request's events State lacks, because the child has let other calls go first. It has then decided nothing.
	Left int `json:"left"`
	// Loaded has the files of code that are not in the build, and that this child has not named before.
	Loaded fileHashes `json:"loaded"`
	decision
	// WantsLease is no answer yet: it asks whether the action may start.
	WantsLease bool    `json:"wantsLease"`
	Result     *result `json:"result"`
}

type decision struct {
	// WantsIDs is how many commitments and questions the handler opens, if it was given too few ids.
	WantsIDs int               `json:"wantsIds"`
	Refusal  *refused          `json:"refusal"`
	Reply    string            `json:"reply"`
	Events   []event           `json:"events"`
	Opens    []promise         `json:"opens"`
	Cancels  []string          `json:"cancels"`
	Messages []message         `json:"messages"`
	Timers   []timer           `json:"timers"`
	Retire   bool              `json:"retire"`
	Labels   map[string]string `json:"labels"`
	Due      *due              `json:"due"`
	// AnswersLater is as in kind.Output.
	AnswersLater bool `json:"answersLater"`
}

// due clears the due time if it has no time.
type due struct {
	By     *int64 `json:"by"`
	Reason string `json:"reason"`
}

type refused struct {
	Code   string `json:"code"`
	Reason string `json:"reason"`
	// Unreadable is as in kind.Output.
	Unreadable bool `json:"unreadable,omitempty"`
}

type message struct {
	To      string     `json:"to"`
	Command string     `json:"command"`
	Data    string     `json:"data"`
	Asks    *asking    `json:"asks"`
	Answers *answering `json:"answers"`
}

type timer struct {
	Name    string    `json:"name"`
	Due     *int64    `json:"due"`
	Command string    `json:"command"`
	Data    string    `json:"data"`
	When    *presence `json:"when"`
}

type presence struct {
	Subject string `json:"subject"`
	Silent  bool   `json:"silent"`
}

type result struct {
	Ending       string `json:"ending"`
	Reason       string `json:"reason"`
	Answer       string `json:"answer"`
	RetryAfterMS int64  `json:"retryAfterMs"`
	Unreadable   bool   `json:"unreadable"`
}
